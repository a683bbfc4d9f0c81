//! Open bugs of intakes and commands. Each test asserts the right behaviour, so a fix only removes its mark.

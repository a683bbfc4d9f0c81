//! Errors quote their input, and people paste tokens and keys into the wrong field.

/// Every token, hash and key is written as this many hexadecimal digits.
const SECRET_DIGITS: usize = 64;
/// Enough to find it in a file.
const SHOWN_DIGITS: usize = 6;

/// Cuts short whatever looks like one.
pub fn redact(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for piece in text.split_inclusive(|letter: char| !letter.is_ascii_hexdigit()) {
        let digits = piece.bytes().take_while(u8::is_ascii_hexdigit).count();
        if digits >= SECRET_DIGITS {
            shown.extend([&piece[..SHOWN_DIGITS], "...", &piece[digits..]]);
        } else {
            shown += piece;
        }
    }
    shown
}

/// Why an origin gave no reply.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failure {
    Unreachable,
    BadReply,
    Timeout,
    Overloaded,
}

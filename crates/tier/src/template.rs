//! What a child must not keep of a reply for which it passed its shield over. The shield might have composed a page of it.

use std::io::Read;

use brotli_decompressor::Decompressor;
use flate2::read::{MultiGzDecoder, ZlibDecoder};
use memchr::memmem;
use ruzstd::decoding::StreamingDecoder;

/// How much of a body is searched, both before and after it is decoded.
pub const SEARCHED_BYTES: usize = 4 << 20;

/// A reply with this header stands for another.
pub const REDIRECT_HEADER: &str = "x-accel-redirect";

/// What a cache assembles.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(C)]
pub enum Markup {
    None,
    Esi,
    Ssi,
}

const ESI_OPENINGS: [&[u8]; 2] = [b"<esi:", b"<!--esi"];
const SSI_OPENING: &[u8] = b"<!--#";

/// A comment may begin with a row of `#` too.
fn has_ssi(text: &[u8]) -> bool {
    let is_command = |start| {
        text[start + SSI_OPENING.len()..].trim_ascii_start().first().is_some_and(u8::is_ascii_alphabetic)
    };
    memmem::find_iter(text, SSI_OPENING).any(is_command)
}

/// Whether a body may have markup other than the child's `own`. `encoding` is its `Content-Encoding`, if it has one.
pub fn may_be_template(encoding: &[u8], body: &[u8], own: Markup) -> bool {
    let has_markup = |text: &[u8]| {
        own != Markup::Esi && ESI_OPENINGS.iter().any(|opening| memmem::find(text, opening).is_some())
            || own != Markup::Ssi && has_ssi(text)
    };
    let body = &body[..body.len().min(SEARCHED_BYTES)];
    match &encoding.trim_ascii().to_ascii_lowercase()[..] {
        b"" | b"identity" => has_markup(body),
        b"gzip" | b"x-gzip" => has_markup(&start_of(MultiGzDecoder::new(body))),
        b"deflate" => has_markup(&start_of(ZlibDecoder::new(body))),
        b"br" => has_markup(&start_of(Decompressor::new(body, 4096))),
        b"zstd" => StreamingDecoder::new(body).is_ok_and(|decoder| has_markup(&start_of(decoder))),
        _ => true,
    }
}

fn start_of(decoder: impl Read) -> Vec<u8> {
    let mut text = Vec::new();
    // A long body has been cut short.
    _ = decoder.take(SEARCHED_BYTES as u64).read_to_end(&mut text);
    text
}

#[cfg(test)]
mod tests {
    use flate2::Compression;
    use flate2::read::{GzEncoder, ZlibEncoder};
    use ruzstd::encoding::{CompressionLevel, compress_to_vec};

    use super::*;

    #[test]
    fn markup_counts_unless_the_child_assembles_it() {
        for (body, markup) in [("<p><esi:include/>", Markup::Esi), ("<!--# echo -->", Markup::Ssi)] {
            for own in [Markup::None, Markup::Esi, Markup::Ssi] {
                assert_eq!(may_be_template(b"", body.as_bytes(), own), own != markup, "{body}");
            }
        }
    }

    #[test]
    fn a_banner_is_no_command() {
        assert!(!may_be_template(b"", b"<!--#### HEADER ####--><!--#", Markup::None));
        assert!(may_be_template(b"", b"<!--#### HEADER ####--><!--#include -->", Markup::None));
    }

    #[test]
    fn a_compressed_body_is_decoded_and_an_unknown_encoding_counts() {
        for (end, is_template) in [("<esi:include/>", true), ("<!-- plain -->", false)] {
            let text = "<p>".repeat(1000) + end;
            let (text, level) = (text.as_bytes(), Compression::default());
            // One block that is stored as it is, and an empty last one.
            let brotli = [&((text.len() as u32 - 1) << 4 | 1 << 20).to_le_bytes()[..3], text, &[3]].concat();
            for (encoding, body) in [
                ("GZIP", start_of(GzEncoder::new(text, level))),
                ("deflate", start_of(ZlibEncoder::new(text, level))),
                ("br", brotli),
                ("zstd", compress_to_vec(text, CompressionLevel::Fastest)),
            ] {
                assert_eq!(
                    may_be_template(encoding.as_bytes(), &body, Markup::None),
                    is_template,
                    "{encoding}"
                );
            }
            assert!(may_be_template(b"compress", text, Markup::None));
        }
    }
}

//! The headers in which an origin lists a reply's tags.

use arrayvec::ArrayVec;
use larkspur_types::Fingerprint;

use crate::{PublisherKeys, Tag};

impl PublisherKeys {
    /// Adds the fingerprints of [`Tag::for_each_in_header`].
    pub fn tags_in_header(&self, name: &str, line: &[u8], found: &mut Vec<Fingerprint>) {
        Tag::for_each_in_header(name, line, |tag| found.push(self.tag(&tag)));
    }
}

impl Tag {
    /// Whether a header of this lower-case name lists tags. Every cache and framework has a name of its own.
    pub fn is_header(name: &str) -> bool {
        Self::is_header_in_any_case(name.as_bytes())
    }

    /// Caches ask this of every header on every hit, so the last two letters rule out most names first.
    #[inline]
    pub fn is_header_in_any_case(name: &[u8]) -> bool {
        let end = name.last_chunk().map_or([0; 2], |end: &[u8; 2]| end.map(|letter| letter | 0x20));
        matches!(&end, b"ag" | b"gs" | b"ey" | b"ys" | b"ps" | b"id") && Self::is_known(name)
    }

    fn is_known(name: &[u8]) -> bool {
        // Of a longer name only the end counts.
        let mut name =
            ArrayVec::<u8, 32>::try_from(&name[name.len().saturating_sub(32)..]).unwrap_or_default();
        name.make_ascii_lowercase();
        let name = name.strip_prefix(b"x-").unwrap_or(&name);
        let singular = name.strip_suffix(b"s").unwrap_or(name);
        singular.ends_with(b"cache-tag")
            || singular.ends_with(b"surrogate-key")
            || matches!(singular, b"xkey" | b"ykey" | b"cdn-tag" | b"magento-tag" | b"litespeed-tag")
            || matches!(name, b"cache-groups" | b"typo3-pid")
    }

    /// TYPO3's Varnish extension names a page by its number. This is TYPO3's own tag for that page.
    pub fn of_typo3_page(number: &[u8]) -> Vec<u8> {
        [b"pageId_", number.trim_ascii()].concat()
    }

    /// Fastly's SDKs put a tag into a URL unescaped, which cuts it at `#`. Node also turns each `\` into `/`. No intake
    /// can see what was lost, so a copy carries the results too.
    fn as_sdks_send_it(&self) -> impl Iterator<Item = Self> {
        let (whole, end) = (self.as_bytes(), memchr::memchr(b'#', self.as_bytes()));
        let cut = &whole[..end.unwrap_or(whole.len())];
        let slash = |&byte: &u8| if byte == b'\\' { b'/' } else { byte };
        let slashed = cut.contains(&b'\\').then(|| Self::parse(Vec::from_iter(cut.iter().map(slash))));
        end.map(|_| Self::parse(cut)).into_iter().chain(slashed).flatten()
    }

    /// Gives each tag in one line of a header, if its lower-case name is one of those that list tags.
    pub fn for_each_in_header(name: &str, line: &[u8], mut found: impl FnMut(Self)) {
        let mut found = |tag: Self| {
            tag.as_sdks_send_it().for_each(&mut found);
            found(tag);
        };
        let separators: &[u8] = match name.strip_prefix("x-").unwrap_or(name) {
            _ if !Self::is_header(name) => return,
            "typo3-pid" => {
                return Self::words(line)
                    .for_each(|page| Self::readings(&Self::of_typo3_page(page), &mut found));
            }
            "litespeed-tag" => {
                // To LiteSpeed, this prefix only says whose purges reach the tag.
                let public = Self::words(line).filter_map(|word| word.strip_prefix(b"public:"));
                public.for_each(|tag| Self::readings(tag, &mut found));
                b","
            }
            "surrogate-key" | "xkey" => b" \t",
            "cache-groups" => b"\"",
            _ => b",",
        };
        Self::readings(line, &mut found);
        // A log that 0.1.0 wrote can hold the purge of an item of several words, such as `big hat`, as one tag.
        let items = line.split(|byte| separators.contains(byte));
        items.filter(|item| Self::words(item).nth(1).is_some()).flat_map(Self::parse).for_each(found);
    }
}

//! A client that parses a query and builds it again turns `?amp` into `?amp=` and `%20` into `+`, or the reverse.
//! Copies keep those apart, as origins may, so a purge names each.

/// Each parameter with no value doubles the spellings.
const MAX_EMPTY_PARAMETERS: usize = 3;

/// Whether a URL's query, if it has one, has only one spelling.
pub fn is_plain(url: &[u8]) -> bool {
    memchr::memchr(b'?', url).is_none_or(|start| {
        parameters(&url[start..]).all(|parameter| name_if_empty(parameter).is_none())
            && (0..url.len() - start).all(|at| space_bytes(&url[start + at..]).is_none())
    })
}

/// `query` has its question mark, and comes first in the result. `None` if there are too many to list.
pub fn spellings(query: &[u8]) -> Option<Vec<Vec<u8>>> {
    if is_plain(query) {
        return Some(vec![query.to_vec()]);
    }
    if parameters(query).filter_map(name_if_empty).count() > MAX_EMPTY_PARAMETERS {
        return None;
    }
    let mut spellings = vec![b"?".to_vec()];
    for (index, parameter) in parameters(query).enumerate() {
        if index > 0 {
            spellings.iter_mut().for_each(|spelling| spelling.push(b'&'));
        }
        let other = name_if_empty(parameter)
            .map(|name| if name == parameter { [name, b"="].concat() } else { name.to_vec() });
        let others: Vec<_> = other
            .iter()
            .flat_map(|other| spellings.iter().map(|start| [&start[..], other].concat()))
            .collect();
        spellings.iter_mut().for_each(|spelling| spelling.extend_from_slice(parameter));
        spellings.extend(others);
    }
    // One program wrote the whole query, so all its spaces are alike.
    for space in [&b"+"[..], b"%20"] {
        if (0..query.len())
            .any(|at| space_bytes(&query[at..]).is_some() && (query[at] == b'+') != (space == b"+"))
        {
            spellings
                .extend(spellings.iter().map(|spelling| with_space(spelling, space)).collect::<Vec<_>>());
        }
    }
    Some(spellings)
}

fn parameters(query: &[u8]) -> impl Iterator<Item = &[u8]> {
    query[1..].split(|&byte| byte == b'&').filter(|parameter| !parameter.is_empty())
}

fn name_if_empty(parameter: &[u8]) -> Option<&[u8]> {
    let name = parameter.strip_suffix(b"=").unwrap_or(parameter);
    (!name.contains(&b'=')).then_some(name)
}

/// The length of the space that the text begins with.
fn space_bytes(text: &[u8]) -> Option<usize> {
    match text {
        [b'+' | b' ', ..] => Some(1),
        [b'%', b'2', b'0', ..] => Some(3),
        _ => None,
    }
}

fn with_space(mut query: &[u8], space: &[u8]) -> Vec<u8> {
    let mut respelt = Vec::with_capacity(query.len());
    while !query.is_empty() {
        let length = space_bytes(query);
        respelt.extend_from_slice(if length.is_some() { space } else { &query[..1] });
        query = &query[length.unwrap_or(1)..];
    }
    respelt
}

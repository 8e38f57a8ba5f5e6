//! Reads the text files that an operator writes.

use std::path::Path;

use anyhow::{Context, Result};

pub(crate) fn read_text(path: &Path) -> Result<String> {
    let text = std::fs::read(path).map_err(Into::into).and_then(decode_text);
    text.with_context(|| format!("cannot read {}", path.display()))
}

/// It heeds a byte order mark, as in the UTF-16 that PowerShell and Excel save.
pub fn decode_text(bytes: Vec<u8>) -> Result<String> {
    let (text, encoding, has_errors) = encoding_rs::UTF_8.decode(&bytes);
    if has_errors {
        let before = text.split(char::REPLACEMENT_CHARACTER).next().unwrap_or_default();
        let line = 1 + before.matches('\n').count();
        anyhow::bail!("line {line} is not {}. Save the file as UTF-8", encoding.name());
    }
    Ok(text.into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_byte_order_mark_names_the_encoding_and_is_dropped() {
        let (text, path) = ("\u{feff}name = 'é'\r\n", tempfile::NamedTempFile::new().unwrap());
        let utf16 = |order: fn(u16) -> [u8; 2]| Vec::from_iter(text.encode_utf16().flat_map(order));
        for bytes in [text.into(), utf16(u16::to_le_bytes), utf16(u16::to_be_bytes)] {
            std::fs::write(&path, bytes).unwrap();
            assert_eq!(read_text(path.path()).unwrap(), "name = 'é'\r\n");
        }
        std::fs::write(&path, b"a\n\xe9").unwrap();
        assert!(format!("{:#}", read_text(path.path()).unwrap_err()).contains("line 2"));
    }
}

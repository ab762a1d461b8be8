//! TOML parsing with errors that name the file, the key and the cause.

use std::path::Path;

use serde::de::DeserializeOwned;

/// A TOML file that cannot be read or has an invalid value.
#[derive(Debug, thiserror::Error)]
#[error("{file_name}: {}{cause}", key.as_ref().map_or_else(String::new, |key| format!("`{key}`: ")))]
pub struct TomlFileError {
    /// The file's path, or the name of a built-in file.
    pub file_name: String,
    /// Dotted path of the invalid key or its table, if the cause is below the top level.
    pub key: Option<String>,
    /// What is wrong.
    pub cause: String,
}

/// Reads and parses the TOML file at `path`.
pub fn load_toml<T: DeserializeOwned>(path: &Path) -> Result<T, TomlFileError> {
    let file_name = path.display().to_string();
    match std::fs::read_to_string(path) {
        Ok(text) => parse_toml(&file_name, &text),
        Err(error) => Err(TomlFileError {
            file_name,
            key: None,
            cause: error.to_string(),
        }),
    }
}

/// Parses `text`, the content of `file_name`. A byte order mark and CRLF line ends are accepted.
pub fn parse_toml<T: DeserializeOwned>(file_name: &str, text: &str) -> Result<T, TomlFileError> {
    let build_error = |key, error: &toml::de::Error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text
            .bytes()
            .take(offset)
            .filter(|&byte| byte == b'\n')
            .count();
        let cause = format!("{} (line {line_number})", error.message());
        TomlFileError {
            file_name: file_name.to_owned(),
            key,
            cause,
        }
    };
    let deserializer = toml::Deserializer::parse(text).map_err(|error| {
        // The span of any other syntax error may be a secret value.
        let span = error.span().filter(|_| error.message() == "duplicate key");
        let key = span.and_then(|span| text.get(span)).map(str::to_owned);
        build_error(key, &error)
    })?;
    serde_path_to_error::deserialize(deserializer).map_err(|error| {
        let key = error.path().iter().next().map(|_| error.path().to_string());
        build_error(key, error.inner())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn syntax_error_names_a_duplicate_key_and_no_value() {
        let format_error = |text| {
            parse_toml::<toml::Table>("a.toml", text)
                .unwrap_err()
                .to_string()
        };
        for prefix in ["", "\u{feff}"] {
            let text = format!("{prefix}[console]\r\n[console]\r\n");
            let error = parse_toml::<toml::Table>("a.toml", &text).unwrap_err();
            assert_eq!(
                error.to_string(),
                "a.toml: `console`: duplicate key (line 2)"
            );
        }
        assert!(!format_error("token = sk-secret\n").contains("secret"));
    }
}

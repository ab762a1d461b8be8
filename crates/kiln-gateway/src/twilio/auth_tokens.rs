//! The account's auth tokens, of which there are two during a rotation.

use std::path::PathBuf;

use parking_lot::Mutex;

use crate::TwilioSettings;
use crate::settings::read_secret;

const SETTING_KEY: &str = "gateway.twilio.auth_token_file";

pub(crate) struct AuthTokens {
    path: PathBuf,
    /// The file's last valid text.
    text: Mutex<String>,
}

impl AuthTokens {
    /// Returns `None` if `settings` names no file.
    pub fn load(settings: &TwilioSettings) -> anyhow::Result<Option<Self>> {
        let load_file = |path: PathBuf| {
            let text = read_secret(SETTING_KEY, &path)?.into();
            Ok(Self { path, text })
        };
        settings.auth_token_file.clone().map(load_file).transpose()
    }

    /// Reads the file again, because Twilio changes its token at once and a reload takes minutes.
    pub fn read_tokens(&self) -> Vec<String> {
        let mut text = self.text.lock();
        if let Ok(current_text) = read_secret(SETTING_KEY, &self.path) {
            *text = current_text;
        }
        text.split_whitespace().map(str::to_owned).collect()
    }
}

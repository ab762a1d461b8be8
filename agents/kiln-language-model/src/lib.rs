//! An agent that is only configuration: instructions, an OpenAI-compatible endpoint and HTTP tools.
//!
//! The model's output is untrusted. It can name a tool and supply its declared parameters; whether
//! the tool needs consent, its terms and its business key come from [`Settings`] and from tool results.
//! If a tool has a lasting effect, so does every sentence that the caller hears.

mod agent;
mod chat;
mod completer;
mod http_tool;
mod replies;
mod response_body;
mod settings;
mod tool_call;

pub use agent::LanguageModelAgent;
pub use completer::TextCompleter;
pub use http_tool::build_toolbox;
pub use settings::{EndpointSettings, Settings};

/// Reads the secret in the environment variable `name`, if there is a name.
fn read_secret(name: Option<&str>) -> anyhow::Result<Option<String>> {
    name.map(|name| {
        std::env::var(name).map_err(|_| {
            // Any other text may be the secret itself, pasted by mistake.
            match name.bytes().all(|byte| matches!(byte, b'A'..=b'Z' | b'0'..=b'9' | b'_')) {
                true => anyhow::anyhow!("the environment variable {name} is not set"),
                false => anyhow::anyhow!("a key that ends in `_env` must name an environment variable that is set, and not have the secret"),
            }
        })
    })
    .transpose()
}

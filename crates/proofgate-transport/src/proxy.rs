//! HTTP CONNECT proxies: their credentials, and which one a connection uses.

use std::{
    fmt,
    net::{IpAddr, SocketAddr},
    str::FromStr,
};

use base64::prelude::{BASE64_STANDARD, Engine};
use http::{HeaderValue, Uri, uri::Authority};
use hyper_util::client::proxy::matcher::Matcher;
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};

const DEFAULT_PORT: u16 = 80;

/// A proxy, written as `[http://][user:password@]host:port`. The credentials may be
/// percent-encoded. `Display` and `Debug` omit them.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Proxy {
    address: Authority,
    credentials: Option<String>,
}

/// Why a text is not a [`Proxy`]. It never quotes the text, which may hold a password.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProxyError {
    /// The scheme is not `http`.
    #[error(
        "expected an http:// proxy; other schemes, such as https:// and socks5://, are not supported"
    )]
    Scheme,
    /// The host or the port is invalid.
    #[error("expected host:port, or http://user:password@host:port")]
    Address,
}

impl Proxy {
    pub(crate) fn get_address(&self) -> &Authority {
        &self.address
    }

    /// Returns the value of the `Proxy-Authorization` header.
    pub(crate) fn encode_authorization(&self) -> Option<HeaderValue> {
        let mut credentials: Vec<u8> = percent_decode_str(self.credentials.as_ref()?).collect();
        if !credentials.contains(&b':') {
            credentials.push(b':');
        }
        let value = format!("Basic {}", BASE64_STANDARD.encode(credentials));
        Some(value.try_into().expect("base64 is a valid header value"))
    }
}

impl FromStr for Proxy {
    type Err = ProxyError;

    fn from_str(text: &str) -> Result<Self, ProxyError> {
        let (has_scheme, rest) = match text.trim().split_once("://") {
            Some((scheme, rest)) if scheme.eq_ignore_ascii_case("http") => (true, rest),
            Some((scheme, _)) if !scheme.contains(':') => return Err(ProxyError::Scheme),
            _ => (false, text.trim()),
        };
        // A password may contain any character, so only the last `@` ends it.
        let (credentials, address) = match rest.rsplit_once('@') {
            Some((credentials, address)) => (Some(credentials.to_owned()), address),
            None => (None, rest),
        };
        let address = address.strip_suffix('/').unwrap_or(address);
        let address = match address.parse::<Authority>() {
            Ok(authority) if authority.port().is_some() => Ok(authority),
            _ if has_scheme => format!("{address}:{DEFAULT_PORT}").parse(),
            _ => return Err(ProxyError::Address),
        };
        Ok(Self {
            address: address.map_err(|_| ProxyError::Address)?,
            credentials,
        })
    }
}

impl TryFrom<String> for Proxy {
    type Error = ProxyError;

    fn try_from(text: String) -> Result<Self, ProxyError> {
        text.parse()
    }
}

impl From<SocketAddr> for Proxy {
    fn from(address: SocketAddr) -> Self {
        let proxy = address.to_string().parse();
        proxy.expect("a socket address has a host and a port")
    }
}

impl From<Proxy> for String {
    fn from(proxy: Proxy) -> Self {
        match proxy.credentials {
            Some(credentials) => format!("http://{credentials}@{}", proxy.address),
            None => proxy.address.to_string(),
        }
    }
}

impl fmt::Display for Proxy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.address, formatter)
    }
}

impl fmt::Debug for Proxy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Which connections use a proxy.
pub(crate) enum ProxyRule {
    /// All, or none.
    Configured(Option<Proxy>),
    /// Those to the hosts that `NO_PROXY` does not name.
    Environment {
        proxy: Result<Proxy, ProxyError>,
        hosts: Box<Matcher>,
    },
}

impl ProxyRule {
    /// Reads `HTTPS_PROXY` and `NO_PROXY`. As in curl, their lowercase forms take precedence.
    pub fn read_environment() -> Self {
        let read_variable = |name: &str| {
            let mut values = [&name.to_lowercase(), name].map(std::env::var).into_iter();
            values.find_map(|value| value.ok().filter(|value| !value.is_empty()))
        };
        match read_variable("HTTPS_PROXY") {
            Some(proxy) => {
                Self::from_variables(&proxy, &read_variable("NO_PROXY").unwrap_or_default())
            }
            None => Self::Configured(None),
        }
    }

    fn from_variables(https_proxy: &str, no_proxy: &str) -> Self {
        // The matcher only selects hosts: it would ignore a password with a reserved character.
        let hosts = Matcher::builder().all("proxy").no(no_proxy).build_lossy();
        Self::Environment {
            proxy: https_proxy.parse(),
            hosts: Box::new(hosts),
        }
    }

    /// Returns the proxy of a connection to `target`. An error concerns `HTTPS_PROXY`.
    pub fn select_proxy(&self, target: &Uri) -> Result<Option<&Proxy>, ProxyError> {
        match self {
            Self::Configured(proxy) => Ok(proxy.as_ref()),
            Self::Environment { proxy, hosts } => {
                // A proxy on another machine cannot reach this machine's loopback interface.
                let is_reachable = !target.host().is_some_and(is_loopback)
                    || (proxy.as_ref()).is_ok_and(|proxy| is_loopback(proxy.address.host()));
                if is_reachable && hosts.intercept(target).is_some() {
                    proxy.as_ref().map(Some).map_err(|error| *error)
                } else {
                    Ok(None)
                }
            }
        }
    }
}

fn is_loopback(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host.eq_ignore_ascii_case("localhost") || address.is_ok_and(|address| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_are_sent_and_never_shown() {
        for (text, address, credentials) in [
            ("proxy:3128", "proxy:3128", None),
            ("HTTP://proxy/", "proxy:80", None),
            ("user:secret@[::1]:8", "[::1]:8", Some("user:secret")),
            ("http://user@proxy:8/", "proxy:8", Some("user:")),
            ("a%5Cb:secret%40@proxy:8", "proxy:8", Some("a\\b:secret@")),
            (
                "u:secret@:/#?é://@proxy:8",
                "proxy:8",
                Some("u:secret@:/#?é://"),
            ),
        ] {
            let proxy: Proxy = text.parse().unwrap();
            assert_eq!([format!("{proxy}"), format!("{proxy:?}")], [address; 2]);
            let expected =
                credentials.map(|text| format!("Basic {}", BASE64_STANDARD.encode(text)));
            let header = proxy.encode_authorization();
            assert_eq!(
                header.as_ref().map(|value| value.to_str().unwrap()),
                expected.as_deref()
            );
            assert_eq!(String::from(proxy.clone()).parse(), Ok(proxy));
        }
        for (text, expected) in [
            ("proxy", ProxyError::Address),
            ("user:secret", ProxyError::Address),
            ("http://user:secret", ProxyError::Address),
            ("user:secret@proxy:65536", ProxyError::Address),
            ("http://proxy:8/path", ProxyError::Address),
            ("socks5://user:secret@proxy:8", ProxyError::Scheme),
        ] {
            assert_eq!(text.parse::<Proxy>(), Err(expected), "{text}");
        }
    }

    #[test]
    fn the_environment_selects_a_proxy_by_host() {
        for (https_proxy, no_proxy, host, expected) in [
            ("proxy:8", "", "node.example", Ok(true)),
            ("proxy:8", "other, .example", "node.example", Ok(false)),
            ("proxy:8", "10.0.0.0/8", "10.1.2.3", Ok(false)),
            ("proxy:8", "*", "10.1.2.3", Ok(false)),
            ("proxy:8", "", "127.0.0.1", Ok(false)),
            ("localhost:8", "", "127.0.0.1", Ok(true)),
            (
                "socks5://proxy:8",
                "",
                "node.example",
                Err(ProxyError::Scheme),
            ),
            ("socks5://proxy:8", "example", "node.example", Ok(false)),
        ] {
            let rule = ProxyRule::from_variables(https_proxy, no_proxy);
            let selected = rule.select_proxy(&format!("http://{host}:443").parse().unwrap());
            assert_eq!(
                selected.map(|proxy| proxy.is_some()),
                expected,
                "{host}, {no_proxy}"
            );
        }
    }
}

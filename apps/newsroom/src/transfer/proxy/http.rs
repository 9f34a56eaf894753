//! Programs that take the proxy for an HTTP one: `CONNECT`, or a plain request that names a whole URL.

use http::Uri;
use httparse::{EMPTY_HEADER, Status};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use super::uplink::{Body, Switch};
use super::{Asked, Complaint, Denial};

const LONGEST_HEAD: usize = 64 * 1024;
/// These are for the proxy, or are written anew.
const NOT_PASSED_ON: [&str; 7] =
    ["host", "connection", "proxy-connection", "proxy-authorization", "keep-alive", "upgrade", "te"];
const FRAMING: [&str; 2] = ["content-length", "transfer-encoding"];
/// How the protocols begin that `Upgrade` may not ask for.
const HTTP_ITSELF: [&str; 3] = ["h2", "http", "tls"];

/// `None` if the program went away first.
pub async fn hear(connection: &mut TcpStream) -> Result<Option<Asked>, Complaint> {
    let mut bytes = Vec::with_capacity(4096);
    while connection.read_buf(&mut bytes).await.is_ok_and(|count| count > 0) {
        if let Some(asked) = parse(&bytes).map_err(|why| complaint(&bytes, why))? {
            return Ok(Some(asked));
        }
    }
    Ok(None)
}

/// Any web page can have her browser ask this port for a path. An answer would tell it that she runs the proxy.
fn complaint(bytes: &[u8], why: String) -> Complaint {
    let is_for_a_proxy = bytes.split(|&byte| byte == b' ').nth(1).and_then(<[u8]>::first).is_some_and(|&it| it != b'/');
    if is_for_a_proxy { Complaint::BadHttp(why) } else { Complaint::AsWebServer(why) }
}

/// `None` until the head is whole.
pub fn parse(bytes: &[u8]) -> Result<Option<Asked>, String> {
    let mut headers = vec![EMPTY_HEADER; bytes.iter().take(LONGEST_HEAD).filter(|&&byte| byte == b'\n').count()];
    let mut request = httparse::Request::new(&mut headers);
    let early = match request.parse(&bytes[..bytes.len().min(LONGEST_HEAD)]).map_err(|error| error.to_string())? {
        Status::Complete(length) => bytes[length..].to_vec(),
        Status::Partial if bytes.len() < LONGEST_HEAD => return Ok(None),
        Status::Partial => return Err(format!("its headers have over {LONGEST_HEAD} bytes")),
    };
    let (method, version) = (request.method.unwrap_or_default(), request.version.unwrap_or_default());
    let target = request.path.unwrap_or_default();
    // A service may take a path that is no valid URL's, so only what precedes the path is parsed.
    let path_at = target.find("://").and_then(|at| target[at + 3..].find(['/', '?', '#']).map(|end| at + 3 + end));
    let (origin, path) = target.split_at(path_at.unwrap_or(target.len()));
    let origin = origin.parse::<Uri>().map_err(|error| error.to_string())?;
    let name = origin.host().ok_or("it names no host, as if the proxy were a web server")?;
    let host = name.trim_matches(['[', ']']).to_owned();
    if method == "CONNECT" {
        let (port, welcome) = (origin.port_u16().ok_or("its CONNECT names no port")?, b"HTTP/1.1 200 OK\r\n\r\n");
        return Ok(Some(Asked { host, port, welcome, head: Vec::new(), early, body: Body::Endless, switch: None }));
    }
    if origin.scheme_str() != Some("http") {
        return Err("only an http:// URL is fetched without CONNECT".into());
    }

    let values = |name: &'static str| {
        let named = request.headers.iter().filter(move |header| header.name.eq_ignore_ascii_case(name));
        Vec::from_iter(named.flat_map(|header| header.value.split(|&byte| byte == b',')).map(<[u8]>::trim_ascii))
    };
    let body = match FRAMING.map(values).each_ref().map(Vec::as_slice) {
        [[], []] => Some(Body::Bytes(0)),
        [[length], []] => str::from_utf8(length).ok().and_then(|length| length.parse().ok()).map(Body::Bytes),
        [[], [.., last]] if last.eq_ignore_ascii_case(b"chunked") => Some(Body::chunked()),
        _ => None,
    };
    let authority = origin.authority().and_then(|it| it.as_str().rsplit('@').next()).unwrap_or(name);
    let port = origin.port_u16().or((authority == name).then_some(80)).ok_or("its port is no port")?;
    let slash = if path.starts_with('/') { "" } else { "/" };
    let mut head = format!("{method} {slash}{path} HTTP/1.{version}\r\nHost: {authority}\r\n").into_bytes();
    let for_this_hop = values("connection");
    for header in request.headers.iter() {
        let is_named = |name: &[u8]| name.eq_ignore_ascii_case(header.name.as_bytes());
        let is_among = |names: &[&str]| names.iter().any(|name| is_named(name.as_bytes()));
        if is_among(&FRAMING) || !is_among(&NOT_PASSED_ON) && !for_this_hop.iter().copied().any(is_named) {
            head.extend([header.name.as_bytes(), b": ", header.value, b"\r\n"].concat());
        }
    }
    // A newer HTTP would let the program send other hosts' requests to this service.
    let is_http = |name: &&[u8]| HTTP_ITSELF.iter().any(|it| name.to_ascii_lowercase().starts_with(it.as_bytes()));
    let protocols = Vec::from_iter(values("upgrade").into_iter().filter(|name| !name.is_empty() && !is_http(name)));
    let switch = (!protocols.is_empty()).then(Switch::default);
    match switch {
        Some(_) => head.extend([b"Upgrade: ", &*protocols.join(&b','), b"\r\nConnection: Upgrade\r\n\r\n"].concat()),
        None => head.extend(b"Connection: close\r\n\r\n"),
    }
    let body = body.ok_or("the length of its body is unclear")?;
    Ok(Some(Asked { host, port, welcome: b"", head, early, body, switch }))
}

/// A page's script could read this, so the cause is told only to the reporter.
pub fn refusal(denial: Denial) -> Vec<u8> {
    let status = match denial {
        Denial::Unsupported => "400 Bad Request",
        Denial::Unlisted | Denial::Address => "403 Forbidden",
        Denial::ServiceDown => "502 Bad Gateway",
        Denial::NoWay | Denial::Other => "503 Service Unavailable",
    };
    let body = "The proxy refused this request, and has printed why.\n";
    let headers = format!("Content-Type: text/plain\r\nContent-Length: {}\r\nConnection: close", body.len());
    format!("HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}").into_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where the request goes, and what the service gets, if the proxy has read so many bytes with the head.
    async fn passed(request: &str, cut: usize) -> Option<(String, u16, String)> {
        let (asked, mut all) = (parse(&request.as_bytes()[..cut]).unwrap()?, String::new());
        let (host, port) = (asked.host.clone(), asked.port);
        asked.uplink(&request.as_bytes()[cut..]).read_to_string(&mut all).await.unwrap();
        Some((host, port, all))
    }

    #[tokio::test]
    async fn a_service_gets_one_whole_request_and_nothing_that_is_for_the_proxy_or_another() {
        let chunks = "5;note\r\nhello\r\n1A\r\n\r\n0\r\n\r\nGET / HTTP/1.1\r\n\r\n.\r\n0\r\nSum: 1\r\n\r\n";
        let own =
            "host: other\r\nProxy-Authorization: secret\r\nConnection: keep-alive, X-Hop, content-length\r\nX-Hop: 1";
        for rest in ["\r\n", "Content-Length: 5\r\n\r\nhello", &format!("Transfer-Encoding: Chunked\r\n\r\n{chunks}")] {
            let next = "GET http://other/ HTTP/1.1\r\nCookie: secret\r\n\r\n";
            let request =
                format!("POST http://ann:pw@wiki:81?q={{a}} HTTP/1.1\r\n{own}\r\nAccept: */*\r\n{rest}{next}");
            let rest = rest.replacen("\r\n\r\n", "\r\nConnection: close\r\n\r\n", 1);
            let rest = if rest == "\r\n" { "Connection: close\r\n\r\n" } else { &rest };
            let expected = format!("POST /?q={{a}} HTTP/1.1\r\nHost: wiki:81\r\nAccept: */*\r\n{rest}");
            for cut in 0..=request.len() {
                let is_whole = request[..cut].contains("\r\n\r\n");
                assert_eq!(passed(&request, cut).await, is_whole.then(|| ("wiki".into(), 81, expected.clone())));
            }
        }
    }

    #[tokio::test]
    async fn a_tunnel_keeps_the_bytes_that_came_with_its_head() {
        let request = "CONNECT [2001:db8::1]:22 HTTP/1.0\r\n\r\nSSH-2.0";
        assert_eq!(passed(request, request.len() - 2).await, Some(("2001:db8::1".into(), 22, "SSH-2.0".into())));
    }

    #[tokio::test]
    async fn more_follows_a_request_to_upgrade_only_once_its_service_has_switched() {
        let request =
            |protocols| format!("GET http://wiki/ HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: {protocols}\r\n\r\n");
        let upgrade = "GET / HTTP/1.1\r\nHost: wiki\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\r\n";
        for has_switched in [false, true] {
            let (asked, mut all) = (parse(request("h2c, websocket").as_bytes()).unwrap().unwrap(), String::new());
            has_switched.then(|| asked.switch.as_ref().unwrap().set(()));
            asked.uplink(&b"more"[..]).read_to_string(&mut all).await.unwrap();
            assert_eq!(all, format!("{upgrade}{}", if has_switched { "more" } else { "" }));
        }
        let plain = parse(request("H2C, TLS/1.3").as_bytes()).unwrap().unwrap();
        assert!(plain.switch.is_none() && plain.head.ends_with(b"wiki\r\nConnection: close\r\n\r\n"));
    }

    #[test]
    fn only_their_bytes_limit_the_headers() {
        let request = format!("GET http://wiki/ HTTP/1.1\r\n{}\r\n", "a: b\r\n".repeat(10_000));
        assert!(parse(request.as_bytes()).is_ok_and(|asked| asked.unwrap().head.len() > 60_000));
    }

    #[test]
    fn what_cannot_be_passed_on_safely_is_refused_with_its_cause() {
        let long = format!("GET http://wiki/ HTTP/1.1\r\nCookie: {}", "a".repeat(LONGEST_HEAD));
        for (head, cause) in [
            ("GET / HTTP/1.1\r\nHost: wiki", "web server"),
            ("GET /?to=http://wiki/ HTTP/1.1", "web server"),
            ("GET https://wiki/ HTTP/1.1", "without CONNECT"),
            ("GET http://wiki:99999/ HTTP/1.1", "port"),
            ("CONNECT wiki HTTP/1.1", "no port"),
            ("PUT http://wiki/ HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked", "unclear"),
            ("PUT http://wiki/ HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2", "unclear"),
            (&long, "bytes"),
        ] {
            assert!(parse(format!("{head}\r\n\r\n").as_bytes()).is_err_and(|why| why.contains(cause)), "{cause}");
        }
    }
}

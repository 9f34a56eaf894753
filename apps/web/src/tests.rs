use axum::routing::{get, post};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::{Server, assets, download};

/// Gives a running server's host and secret.
async fn start() -> (String, String) {
    let server = Server::bind(0).await.unwrap();
    let parts: Vec<String> = server.url().split('/').map(str::to_owned).collect();
    let routes = assets(&[("", "the page")])
        .route("/act", post("done"))
        .route("/file", get(async || download("a\"\r\nSet-Cookie: é.html", &b"<script>"[..])));
    tokio::spawn(server.serve(routes));
    (parts[2].clone(), parts[3].clone())
}

async fn ask(host: &str, request: &str, headers: &str) -> String {
    let mut connection = TcpStream::connect(host).await.unwrap();
    let request = format!("{request} HTTP/1.1\r\n{headers}\r\nConnection: close\r\n\r\n");
    connection.write_all(request.as_bytes()).await.unwrap();
    let mut answer = String::new();
    connection.read_to_string(&mut answer).await.unwrap();
    answer
}

#[tokio::test]
async fn only_the_secret_from_the_pages_own_origin_is_answered() {
    let (host, secret) = start().await;
    let (_, anothers) = start().await;
    let own = format!("Host: {host}");
    let act = format!("POST /{secret}/act");
    for (request, headers, status) in [
        (format!("GET /{secret}/"), own.clone(), 200),
        (format!("GET /{secret}/web/page/web.js"), own.clone(), 200),
        (act.clone(), format!("{own}\r\nOrigin: http://{host}"), 200),
        (format!("GET /{secret}/act"), own.clone(), 405),
        (format!("GET /{secret}/../Cargo.toml"), own.clone(), 404),
        ("GET /".into(), own.clone(), 403),
        ("POST /act".into(), own.clone(), 403),
        (format!("POST /{anothers}/act"), own.clone(), 403),
        (format!("POST /{}/act", &secret[..31]), own.clone(), 403),
        (act.clone(), "Host: site.example".into(), 403),
        (act.clone(), format!("{own}\r\nOrigin: http://site.example"), 403),
        (act.clone(), format!("{own}\r\nOrigin: http://127.0.0.1:1"), 403),
        (act.clone(), format!("{own}\r\nOrigin: null"), 403),
    ] {
        let answer = ask(&host, &request, &headers).await;
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{request} with {headers}: {answer}");
        assert!(answer.contains("content-security-policy: default-src 'none'"), "{answer}");
        assert!(!answer.contains(&secret) && !answer.contains("set-cookie"), "{answer}");
    }
}

#[tokio::test]
async fn a_download_is_an_attachment_whatever_its_name_and_bytes() {
    let (host, secret) = start().await;
    let answer = ask(&host, &format!("GET /{secret}/file"), &format!("Host: {host}")).await;
    for part in [
        "content-type: application/octet-stream\r\n",
        "content-disposition: attachment; filename*=UTF-8''a%22%0D%0ASet%2DCookie%3A%20%C3%A9%2Ehtml\r\n",
        "x-content-type-options: nosniff\r\n",
        "<script>",
    ] {
        assert!(answer.contains(part), "{part} in {answer}");
    }
}

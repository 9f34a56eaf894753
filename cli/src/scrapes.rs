//! The metrics port. The exporter's own listener keeps every connection, so a faulty scraper could take all of a
//! node's descriptors.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response};
use hyper_util::rt::TokioIo;
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{interval, sleep};

/// One more closes the oldest, so that idle ones keep no scraper out.
const MOST_CONNECTIONS: usize = 32;
/// How often histograms are drained, whether or not anyone asks for them.
const UPKEEP_EVERY: Duration = Duration::from_secs(5);
const RETRY_WAIT: Duration = Duration::from_millis(100);
/// The bounds of histograms. Unlike quantiles, their buckets can be added up across nodes.
const WAITS_S: [f64; 16] =
    [1e-4, 2.5e-4, 5e-4, 1e-3, 2.5e-3, 5e-3, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0];
/// Coarse, since slack follows from where a reporter is and what she forbids.
const SLACKS_S: [f64; 9] = [-0.01, -0.002, 0.0, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05];

/// Records this process's metrics, and serves them from a thread of its own.
pub fn serve(address: SocketAddr) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(TcpListener::bind(address))?;
    // A relay listens on every address, often at this very port. Binding first still finds a port that is in use.
    rustix::net::sockopt::set_socket_reuseport(&listener, true)?;
    let metrics = PrometheusBuilder::new()
        .set_buckets(&WAITS_S)?
        .set_buckets_for_metric(Matcher::Suffix("_slack_seconds".into()), &SLACKS_S)?
        .install_recorder()?;
    std::thread::Builder::new().name("metrics".into()).spawn(move || runtime.block_on(accept(listener, metrics)))?;
    Ok(())
}

async fn accept(listener: TcpListener, metrics: PrometheusHandle) {
    let (mut open, mut upkeep) = (VecDeque::<JoinHandle<()>>::new(), interval(UPKEEP_EVERY));
    loop {
        tokio::select! {
            _ = upkeep.tick() => metrics.run_upkeep(),
            accepted = listener.accept() => match accepted {
                Ok((connection, _)) => {
                    open.retain(|task| !task.is_finished());
                    open.push_back(tokio::spawn(answer(connection, metrics.clone())));
                    if open.len() > MOST_CONNECTIONS && let Some(oldest) = open.pop_front() {
                        oldest.abort();
                        oldest.await.ok();
                    }
                }
                Err(_) => sleep(RETRY_WAIT).await,
            },
        }
    }
}

/// Answers one request, and only if it is an HTTP GET or HEAD. A message meant for a service would take any answer for its delivery.
async fn answer(mut connection: TcpStream, metrics: PrometheusHandle) {
    let service = service_fn(|request: Request<_>| {
        let mut response: Response<String> =
            Response::new(if request.uri().path() == "/health" { "OK".into() } else { metrics.render() });
        response.headers_mut().insert(CONTENT_TYPE, hyper::header::HeaderValue::from_static("text/plain"));
        std::future::ready(
            Some(response).filter(|_| [Method::GET, Method::HEAD].contains(request.method())).ok_or("no scrape"),
        )
    });
    let mut answer = Vec::new();
    let held_back = TokioIo::new(tokio::io::join(&mut connection, &mut answer));
    if http1::Builder::new().keep_alive(false).half_close(true).serve_connection(held_back, service).await.is_ok() {
        connection.write_all(&answer).await.ok();
    }
}

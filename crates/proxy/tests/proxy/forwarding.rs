//! What the origin is told about the reader and the URL, and whose word counts.

use larkspur_proxy::EdgeSettings;

use crate::rig::{FRESH, Rig, publishers};

async fn head_for(rig: &Rig, method: &str, request: &str) -> String {
    let reader = rig.send(method, "/", request);
    let asked = rig.asked().await;
    let head = asked.head.clone();
    asked.reply(200, "", "").await;
    reader.await.unwrap();
    head
}

fn values<'a>(head: &'a str, name: &str) -> Vec<&'a str> {
    head.lines().filter_map(|line| line.strip_prefix(name)?.strip_prefix(": ")).collect()
}

async fn behind(proxies: &[&str]) -> Rig {
    let settings = serde_json::json!({ "trusted_proxies": proxies });
    Rig::with(serde_json::from_value::<EdgeSettings>(settings).unwrap()).await
}

#[tokio::test]
async fn no_spelling_of_a_readers_forwarding_header_reaches_the_origin() {
    let names = "Forwarded X-Forwarded-For X-Forwarded-Host X-Forwarded-Port X-Forwarded-Proto \
        X-Forwarded-Scheme X-Forwarded-Prefix X-Forwarded-Ssl X-Forwarded-Anything X-Original-URL \
        X-Original-Host X-Rewrite-URL X-Host X-HTTP-Host-Override X-Scheme X-Url-Scheme X-Script-Name \
        Front-End-Https X-Real-IP True-Client-IP CF-Connecting-IP CF-Visitor CloudFront-Forwarded-Proto \
        X-Envoy-Original-Path X-Middleware-Subrequest Surrogate-Capability Proxy X-MS-Original-URL \
        X-WAWS-Unencoded-URL X-Vhm-Host X-Vhm-Root X-Azure-ClientIP X-Azure-SocketIP X-ARR-ClientCert \
        IIS-WasUrlRewritten X-AppEngine-User-Email Remote-User X-Remote-User Remote-Groups X-Auth-Request-Email \
        X-MS-Client-Principal-Name X-WebAuth-User X-SSL-Client-DN X-Sendfile-Type X-Accel-Mapping";
    let mut reached = Vec::new();
    // A trusted proxy passes on whatever it does not set itself.
    for rig in [Rig::new().await, behind(&["127.0.0.1"]).await] {
        for (method, separator) in [("GET", "-"), ("GET", "_"), ("GET", "."), ("POST", "-")] {
            let lines = names.split(' ').map(|name| name.replace('-', separator) + ": planted\n");
            let head = head_for(&rig, method, &(lines.collect::<String>() + "Host: p0.example")).await;
            reached.extend(head.lines().filter(|line| line.contains("planted")).map(str::to_owned));
        }
    }
    assert_eq!(reached, [""; 0]);
}

#[tokio::test]
async fn an_applications_own_headers_pass_and_a_read_stays_a_read() {
    let rig = Rig::new().await;
    let own = "api_key: 1\nhx-current-url: 2\nx-original-filename: 3\nx-ms-version: 4\nx-auth-token: 5\nx-http-method-override: DELETE";
    let head = head_for(&rig, "POST", own).await;
    assert!(own.lines().all(|line| head.contains(line)), "{head}");
    let overrides = "X-HTTP-Method-Override: HEAD\nX_HTTP_Method: HEAD\nX-Method-Override: HEAD";
    assert!(!head_for(&rig, "GET", overrides).await.contains("HEAD"));
}

#[tokio::test]
async fn addresses_are_believed_only_as_far_as_trusted_proxies_vouch() {
    let cases: [(&[&str], _, _); 6] = [
        (&[], "192.0.2.1", "127.0.0.1"),
        (&["10.0.0.0/8"], "192.0.2.1, 10.0.0.1", "127.0.0.1"),
        (&["127.0.0.1"], "192.0.2.66, 192.0.2.1", "192.0.2.1, 127.0.0.1"),
        (&["127.0.0.1"], "\"\nX-Forwarded-For: \", [2001:db8::1]:5000", "2001:db8::1, 127.0.0.1"),
        (&["127.0.0.1"], "192.0.2.66, unknown", "127.0.0.1"),
        (&["127.0.0.1", "10.0.0.0/8"], "10.6.6.6, 192.0.2.1, 10.0.0.1", "192.0.2.1, 10.0.0.1, 127.0.0.1"),
    ];
    for (proxies, sent, expected) in cases {
        let request = format!("X-Forwarded-For: {sent}\nConnection: x-forwarded-for");
        let head = head_for(&behind(proxies).await, "GET", &request).await;
        assert_eq!(values(&head, "x-forwarded-for"), [expected]);
    }
}

#[tokio::test]
async fn a_trusted_proxy_names_the_scheme_and_each_scheme_has_its_own_copy() {
    let secure = "X-Forwarded-Proto: HTTPS";
    let head = head_for(&behind(&["10.0.0.0/8"]).await, "GET", secure).await;
    assert_eq!(values(&head, "x-forwarded-proto"), ["http"]);

    let rig = behind(&["127.0.0.0/8"]).await;
    assert_eq!(values(&head_for(&rig, "GET", secure).await, "x-forwarded-proto"), ["https"]);
    rig.read("X-Forwarded-Proto: http", "/", 301, &format!("{FRESH}\nLocation: https://p0.example/")).await;
    rig.miss_as(secure, "/", FRESH, "page").await;
    assert_eq!(rig.hit_as(secure, "/").await.body, "page");
    assert_eq!(rig.hit("/").await.status, 301);
}

#[tokio::test]
async fn a_read_with_a_body_is_not_stored() {
    let rig = Rig::new().await;
    let mut request = crate::rig::request("POST", "/", "");
    *request.method_mut() = http::Method::GET;
    let socket = tokio::net::TcpStream::connect(rig.edge).await.unwrap();
    let reader = tokio::spawn(crate::rig::exchange(socket, request));
    rig.asked().await.reply(200, FRESH, "planted").await;
    reader.await.unwrap();
    rig.miss("/", FRESH, "page").await;
}

#[tokio::test]
async fn an_edge_does_not_store_another_edges_copy() {
    let (outer, inner) = (Rig::new().await, Rig::new().await);
    inner.miss("/", FRESH, "page").await;

    // Something between the two has dropped `CDN-Loop`.
    assert!(!outer.reuses("", "", 200, &format!("{FRESH}\nCache-Status: larkspur; hit, other; hit")).await);
    assert!(outer.reuses("", "", 200, &format!("{FRESH}\nCache-Status: other; hit")).await);

    outer.publishers.replace(publishers(&format!("http://{}", inner.edge), ["p0", "p1"]));
    assert_eq!(outer.get("/").await.unwrap().status, 508);
}

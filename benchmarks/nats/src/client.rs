//! The little of NATS's client protocol that the benchmark needs. It never holds a message back to batch it.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

const START_TIME: Duration = Duration::from_secs(30);

/// Eight bytes on the wire, the size of a purge in Larkspur.
#[derive(Clone, Copy)]
pub struct Message {
    pub stream: u8,
    /// Zero in a message that only warms the connections up.
    pub position: u64,
}

pub struct Client {
    stream: BufReader<TcpStream>,
    line: String,
}

impl Client {
    /// Waits for the server to start.
    pub async fn connect(server: SocketAddr) -> Result<Self> {
        let connecting = async {
            loop {
                match TcpStream::connect(server).await {
                    Ok(stream) => return stream,
                    Err(_) => sleep(Duration::from_millis(50)).await,
                }
            }
        };
        let stream = timeout(START_TIME, connecting).await.context("nats-server did not start")?;
        stream.set_nodelay(true)?;
        let mut client = Self { stream: BufReader::new(stream), line: String::new() };
        client.skip_to("INFO ").await?;
        client.stream.write_all(b"CONNECT {\"verbose\":false}\r\n").await?;
        Ok(client)
    }

    pub async fn subscribe(&mut self) -> Result<()> {
        Ok(self.stream.write_all(b"SUB p 1\r\n").await?)
    }

    pub async fn publish(&mut self, Message { stream, position }: Message) -> Result<()> {
        let payload = (position << 8 | u64::from(stream)).to_le_bytes();
        Ok(self.stream.write_all(&[b"PUB p 8\r\n", &payload[..], b"\r\n"].concat()).await?)
    }

    pub async fn receive(&mut self) -> Result<Message> {
        self.skip_to("MSG ").await?;
        let bits = self.stream.read_u64_le().await?;
        Ok(Message { stream: bits as u8, position: bits >> 8 })
    }

    /// Pings are skipped too: the server is set to send too few to mind.
    async fn skip_to(&mut self, operation: &str) -> Result<()> {
        loop {
            self.line.clear();
            ensure!(self.stream.read_line(&mut self.line).await? > 0, "nats-server closed a connection");
            ensure!(!self.line.starts_with("-ERR"), "nats-server said {}", self.line.trim());
            if self.line.starts_with(operation) {
                return Ok(());
            }
        }
    }
}

//! A connection of HTTP/1.1 that costs little enough to have thousands of.

use anyhow::{Context, Result, ensure};
use meshrow_fleet::Node;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

pub struct Connection(BufReader<TcpStream>);

impl Connection {
    pub async fn to(node: &Node) -> Result<Self> {
        let stream = TcpStream::connect(node.http.trim_start_matches("http://")).await?;
        stream.set_nodelay(true)?;
        Ok(Self(BufReader::with_capacity(1024, stream)))
    }

    /// Gives the body of a good reply. One that is streamed is left to [`chunk`](Self::chunk).
    pub async fn post(&mut self, path: &str, body: &serde_json::Value) -> Result<Vec<u8>> {
        let body = body.to_string();
        let head = format!("POST {path} HTTP/1.1\r\nhost: localhost\r\ncontent-length: ");
        self.0.write_all(format!("{head}{}\r\n\r\n{body}", body.len()).as_bytes()).await?;
        let (status, mut length) = (self.line().await?, 0);
        while let Some((name, value)) = self.line().await?.split_once(": ") {
            if name == "content-length" {
                length = value.parse()?;
            }
        }
        let reply = self.bytes(length).await?;
        ensure!(status.ends_with("200 OK"), "{status}: {}", String::from_utf8_lossy(&reply));
        Ok(reply)
    }

    pub async fn chunk(&mut self) -> Result<Vec<u8>> {
        let length = usize::from_str_radix(&self.line().await?, 16)?;
        let chunk = self.bytes(length).await?;
        self.line().await.map(|_| chunk)
    }

    async fn bytes(&mut self, length: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.0.read_exact(&mut bytes).await?;
        Ok(bytes)
    }

    async fn line(&mut self) -> Result<String> {
        let mut line = String::new();
        self.0.read_line(&mut line).await?;
        Ok(line.strip_suffix("\r\n").context("the node hung up")?.to_owned())
    }
}

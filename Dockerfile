# docs/operating/containers.md says how to run it.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --bin meshrow

FROM debian:bookworm-slim
COPY --from=build /source/target/release/meshrow /usr/local/bin/
RUN useradd --uid 7480 --user-group --home-dir /var/lib/meshrow meshrow \
    && install -d -o meshrow -g meshrow -m 750 /var/lib/meshrow
USER 7480:7480
VOLUME /var/lib/meshrow
# A folder within the volume, whose root may belong to another user.
ENV MESHROW_DIR=/var/lib/meshrow/data
# HTTP, peers and PostgreSQL.
EXPOSE 7480 7481 7481/udp 7482
ENTRYPOINT ["meshrow"]
CMD ["node"]

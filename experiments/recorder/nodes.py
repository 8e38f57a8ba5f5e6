"""Real nodes, each on a loop device of its own, so that a power cut drops what was not synced."""

import fcntl
import http.client
import json
import os
import re
import signal
import struct
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

SECRET = "9c41e07b" * 4
REGIONS = ("iad", "fra", "sjc")
SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)
Reply = tuple[int, Any]


def wait_for(condition: Callable[[], object], seconds: float) -> bool:
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.05)
    return True


def attempt(*words: str | Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run(words, check=False, capture_output=True, text=True)


def shell(*words: str | Path) -> None:
    attempt(*words).check_returncode()


class Client:
    """One kept connection. Status 0 stands for no reply."""

    def __init__(self, port: int, timeout: float = 20) -> None:
        self.link = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)

    def call(
        self, path: str, body: Any = None, key: str = "", method: str = ""
    ) -> Reply:
        """Gives the status, and the reply's lines if it is a query's, or else its one value."""
        text = None if body is None else json.dumps(body)
        headers = {"Idempotency-Key": key} if key else {}
        try:
            self.link.request(
                method or ("POST" if text else "GET"), path, text, headers
            )
            reply = self.link.getresponse()
            lines = [json.loads(it) for it in reply.read().splitlines()]
        except (OSError, http.client.HTTPException, ValueError) as error:
            self.link.close()
            return 0, {"code": type(error).__name__}
        is_rows = path.startswith("/v1/queries") and reply.status == 200
        return reply.status, lines if is_rows else lines[0] if lines else {}

    def rows(self, sql: str, options: str = "") -> list[list[Any]] | None:
        status, lines = self.call("/v1/queries" + options, sql)
        return [it["row"][1] for it in lines if "row" in it] if status == 200 else None


class Node:
    def __init__(self, fleet: "Fleet", name: str, upstreams: list["Node"]) -> None:
        number = len(fleet.nodes)
        self.fleet, self.name, self.upstreams = fleet, name, upstreams
        self.region, self.binary = REGIONS[number % len(REGIONS)], fleet.binary
        self.port, self.peer, self.pg, self.dns = (
            fleet.port + 4 * number + it for it in range(4)
        )
        self.disk, self.log = fleet.root / name, fleet.root / f"{name}.log"
        self.dir, self.image = self.disk / "data", fleet.root / f"{name}.img"
        self.process: subprocess.Popen[bytes] | None = None
        self.delay = 0
        self.disk.mkdir()
        if fleet.has_disks:
            shell("truncate", "-s", "2G", self.image)
            shell("mkfs.ext4", "-q", "-J", "size=16", self.image)
            self.mount()

    def flags(self) -> list[str]:
        here = "127.0.0.1"
        own = [f"--dir={self.dir}", f"--name={self.name}", f"--http={here}:{self.port}"]
        if self.upstreams:
            own += [f"--delay={self.delay}s"] if self.delay else []
            return own + ["--follow=" + ",".join(it.url() for it in self.upstreams)]
        return own + [
            f"--region={self.region}",
            f"--secret={SECRET}",
            f"--peer={here}:{self.peer}",
        ]

    def url(self) -> str:
        return f"http://127.0.0.1:{self.port}"

    def start(self, *more: str) -> None:
        if self.process and self.process.poll() is None:
            return self.process.send_signal(signal.SIGCONT)
        flags = [*self.flags(), f"--pg=127.0.0.1:{self.pg}", *self.fleet.flags, *more]
        if self.fleet.has_dns:
            flags.append(f"--dns=127.0.0.1:{self.dns}")
        if not self.upstreams:
            flags += [
                f"--seed=127.0.0.1:{it.peer}"
                for it in self.fleet.members
                if it is not self
            ]
            flags += [f"--links={self.fleet.links}", "--history-mb=64"]
        with self.log.open("a") as log:
            self.process = subprocess.Popen(
                [self.binary, "node", *flags], stdout=log, stderr=log
            )

    def signal(self, number: int) -> None:
        if self.process and self.process.poll() is None:
            self.process.send_signal(number)

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        if self.process:
            self.process.wait()

    def stop(self) -> None:
        self.signal(signal.SIGCONT)
        self.signal(signal.SIGTERM)
        wait_for(lambda: not self.process or self.process.poll() is not None, 15)
        self.kill()

    def is_ready(self) -> bool:
        return bool(Client(self.port, 2).rows("SELECT 1"))

    def mount(self) -> None:
        shell("mount", "-o", "loop,discard", self.image, self.disk)

    def unmount(self) -> None:
        assert wait_for(lambda: not attempt("umount", self.disk).returncode, 30)

    def lose_power(self) -> None:
        """Follow it with `boot`. It is quick, so that many nodes can lose power at one moment."""
        self.signal(signal.SIGSTOP)
        if self.fleet.has_disks:
            assert self.disk.is_mount()
            handle = os.open(self.disk, os.O_RDONLY)
            fcntl.ioctl(handle, SHUT_DOWN, WITHOUT_FLUSH)
            os.close(handle)

    def take_image(self) -> None:
        shell("fsfreeze", "--freeze", self.disk)
        try:
            shell("cp", "--sparse=always", self.image, self.image.with_suffix(".old"))
        finally:
            shell("fsfreeze", "--unfreeze", self.disk)

    def boot(self, from_image: bool = False) -> None:
        self.kill()
        self.forget_mark()
        if self.fleet.has_disks:
            self.unmount()
            if from_image:
                self.image.with_suffix(".old").replace(self.image)
            self.mount()

    def forget_mark(self) -> None:
        members = set(re.findall(r"member=([0-9a-f]{16})", self.log.read_text()))
        for mark in Path("/dev/shm").glob("meshrow-*"):
            target = os.readlink(mark) if mark.is_symlink() else mark.name
            if target[-16:] in members:
                mark.unlink(missing_ok=True)


class Fleet:
    def __init__(
        self, binary: str, root: Path, has_disks: bool = False, port: int = 21000
    ) -> None:
        self.binary, self.root, self.has_disks, self.port = (
            binary,
            root,
            has_disks,
            port,
        )
        self.links, self.has_dns = root / "links.toml", False
        self.nodes: list[Node] = []
        self.members: list[Node] = []
        self.flags: list[str] = []
        root.mkdir(parents=True)
        self.set_links("")

    def add(self, upstreams: list[Node] | None = None) -> Node:
        name = f"{'f' if upstreams else 'n'}{len(self.nodes)}"
        self.nodes.append(Node(self, name, upstreams or []))
        self.members += [] if upstreams else self.nodes[-1:]
        return self.nodes[-1]

    def up(self, count: int) -> list[Node]:
        first, *_ = [self.add() for _ in range(count)]
        shell(first.binary, "init", *first.flags())
        for node in self.members:
            node.start()

        def voters(node: Node) -> int:
            members = Client(node.port).call("/v1/members")[1].get("members", [])
            return sum(it["voter"] for it in members) * node.is_ready()

        seats = 1 if count < 3 else min(count, 7)
        assert wait_for(lambda: all(voters(it) >= seats for it in self.members), 90)
        return list(self.members)

    def set_links(self, text: str) -> None:
        draft = self.links.with_suffix(".new")
        draft.write_text(text)
        draft.replace(self.links)

    def cut(self, side: list[Node], one_way: bool = False) -> None:
        names = json.dumps([it.name for it in side])
        self.set_links(f"[[cuts]]\nfrom = {names}\none_way = {json.dumps(one_way)}\n")

    def down(self) -> None:
        for node in self.nodes:
            node.kill()
            if node.log.exists():
                node.forget_mark()
            if node.disk.is_mount():
                node.unmount()
                node.image.unlink()

#!/usr/bin/env python3
"""Shows IMAGE at MOUNT as a file that serves one request at a time, at a capped rate, until it is unmounted."""

import argparse
import ctypes
import errno
import os
import struct
import time

GETATTR, SETATTR, OPEN, READ, WRITE, RELEASE, FSYNC, FLUSH, INIT = (
    3,
    4,
    14,
    15,
    16,
    18,
    20,
    25,
    26,
)
UNANSWERED = (2, 36, 42)
ASYNC_READ, BIG_WRITES, ASYNC_DIO, MAX_PAGES = 1, 1 << 5, 1 << 15, 1 << 22
MOST_BYTES = 1 << 20
# A larger request counts as several.
OPERATION_BYTES = 256 << 10
# An idle disk saves up this many seconds of its rate.
BURST = 0.02


class Disk:
    def __init__(self, image: str, operations: float, mebibytes: float) -> None:
        self.image = os.open(image, os.O_RDWR)
        self.operations, self.rate, self.due = operations, mebibytes * (1 << 20), 0.0

    def wait(self, size: int) -> None:
        cost = max(-(-size // OPERATION_BYTES) / self.operations, size / self.rate)
        now = time.monotonic()
        self.due = max(self.due, now - BURST) + cost
        if self.due > now:
            time.sleep(self.due - now)

    def answer(self, code: int, body: memoryview) -> bytes | None:
        if code == INIT:
            flags = ASYNC_READ | BIG_WRITES | ASYNC_DIO | MAX_PAGES
            return struct.pack(
                "4I2H2IH34x", 7, 31, 0, flags, 1024, 1024, MOST_BYTES, 1, 256
            )
        if code in (GETATTR, SETATTR):
            return struct.pack(
                "Q8x2Q44x2I20x", 1000, 1, os.fstat(self.image).st_size, 0o100600, 1
            )
        if code in (READ, WRITE):
            offset, size = struct.unpack_from("8xQI", body)
            self.wait(size)
            if code == READ:
                return os.pread(self.image, size, offset)
            return struct.pack("I4x", os.pwrite(self.image, body[40:], offset))
        return {OPEN: bytes(16), RELEASE: b"", FSYNC: b"", FLUSH: b""}.get(code)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("image")
    parser.add_argument("mount")
    parser.add_argument("--operations", type=float, default=3000)
    parser.add_argument("--mebibytes", type=float, default=125)
    args = parser.parse_args()
    disk, fuse = (
        Disk(args.image, args.operations, args.mebibytes),
        os.open("/dev/fuse", os.O_RDWR),
    )
    options = f"fd={fuse},rootmode=100000,user_id=0,group_id=0".encode()
    if ctypes.CDLL(None, use_errno=True).mount(
        b"capped", os.fsencode(args.mount), b"fuse", 0, options
    ):
        raise OSError(ctypes.get_errno(), "cannot mount", args.mount)
    buffer = memoryview(bytearray(MOST_BYTES + 8192))
    while True:
        try:
            request = buffer[: os.readv(fuse, [buffer])]
        except OSError as error:
            if error.errno == errno.ENODEV:
                return
            raise
        code, number = struct.unpack_from("4xIQ", request)
        if code not in UNANSWERED:
            reply = disk.answer(code, request[40:])
            failure, reply = (-errno.ENOSYS, b"") if reply is None else (0, reply)
            os.write(fuse, struct.pack("IiQ", 16 + len(reply), failure, number) + reply)


if __name__ == "__main__":
    main()

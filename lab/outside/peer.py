"""A peer as docs/protocol describes it, over TCP, Noise and yamux. It only dials. No code of Tessel's."""
import contextlib, hmac, os, queue, socket, struct, threading, time

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

import model
from rig import PEER_PORT, background

HELLO, PING, PONG, GET_ADDRESSES, ADDRESSES, GOODBYE, ANNOUNCE, CHUNK = 1, 2, 3, 4, 5, 6, 16, 17
STATUS, FINALITY, REFUSAL, CANCEL, GET_HEADERS, HEADERS, GET_PAYLOADS, PAYLOADS, GET_HOLDERS, HOLDERS, GET_SNAPSHOT, SNAPSHOT = range(32, 44)
NONCES, NONCE_PATH = 47, 48
REPLIES = REFUSAL, HEADERS, PAYLOADS, HOLDERS, SNAPSHOT
DATA, WINDOW_UPDATE, YAMUX_PING, SYN, ACK, WINDOW = 0, 1, 2, 1, 2, 256 << 10
CONTROL, LIVE, BULK = 1, 3, 5  # the ids of our own streams


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def encode(fields):
    """Protobuf, from a dict by field number. A value is a number, bytes, such a dict, or a list of those."""
    out = []
    for number, values in sorted(fields.items()):
        for v in values if isinstance(values, list) else [values]:
            v = encode(v) if isinstance(v, dict) else v
            out += [varint(number << 3), varint(int(v))] if isinstance(v, int) else [varint(number << 3 | 2), varint(len(v)), v]
    return b"".join(out)


def first(fields, number, default=0):
    return fields.get(number, [default])[0]


def framed(data):
    return varint(len(data)) + data


def proposal(protocol):
    return framed(b"/multistream/1.0.0\n") + framed(protocol + b"\n")


def take_frame(buffer):
    size = 0
    for i, byte in enumerate(buffer[:10]):
        size |= (byte & 127) << 7 * i
        if byte < 128:
            if len(buffer) <= i + size:
                return None
            frame = bytes(buffer[i + 1:i + 1 + size])
            del buffer[:i + 1 + size]
            return frame


class Cipher:
    def __init__(self, key):
        self.aead, self.count = ChaCha20Poly1305(key), -1

    def nonce(self):
        self.count += 1
        return struct.pack("<IQ", 0, self.count)

    def seal(self, data, bound=b""):
        return self.aead.encrypt(self.nonce(), data, bound)

    def open(self, data, bound=b""):
        return self.aead.decrypt(self.nonce(), data, bound)


def hkdf(chain, secret):
    key = hmac.digest(chain, secret, "sha256")
    return (one := hmac.digest(key, b"\1", "sha256")), hmac.digest(key, one + b"\2", "sha256")


class Peer:
    """Messages other than pings and replies go to handle(peer, kind, fields), in a thread of their own."""

    def __init__(self, net, node, ip, handle=None, seed=None, rate=None, hello=None):
        self.net, self.handle, self.rate, self.seed = net, handle, rate, seed or os.urandom(32)
        self.id, self.hello, self.goodbye = model.peer_id(self.seed), hello or {}, None
        self.socket = socket.socket()
        if rate:  # in bytes a second
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
        self.socket.bind((ip, 0))
        self.socket.settimeout(15)
        self.socket.connect((node.ip, PEER_PORT))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.lock, self.credit_came, self.writing = threading.Lock(), threading.Condition(), {s: threading.Lock() for s in (CONTROL, LIVE, BULK)}
        self.joined, self.closed, self.inbox, self.replies = threading.Event(), threading.Event(), queue.Queue(), {}
        self.credit, self.streams, self.plain, self.ids = dict.fromkeys(self.writing, WINDOW), {}, b"", iter(range(1, 1 << 60))
        self.socket.sendall(proposal(b"/noise"))
        self.receive(len(proposal(b"/noise")))
        self.handshake()
        self.write(proposal(b"/yamux/1.0.0"))
        self.read(len(proposal(b"/yamux/1.0.0")))
        self.socket.settimeout(None)
        for stream, name in (CONTROL, b"control"), (LIVE, b"live"), (BULK, b"bulk"):
            self.yamux(WINDOW_UPDATE, SYN, stream, 0)
            self.stream(stream, proposal(b"/tessel/" + name + b"/2"))
        background(self.listen)
        background(self.work)
        self.send(HELLO, {1: net.signer.genesis.hash, 2: 77, 4: 1} | self.hello)

    def receive(self, size):
        data = b""
        while len(data) < size:
            if not (more := self.socket.recv(min(size - len(data), 4096 if self.rate else size))):
                raise ConnectionError("closed")
            data += more
            time.sleep(len(more) / self.rate) if self.rate else None
        return data

    def packet(self):
        return self.receive(int.from_bytes(self.receive(2), "big"))

    def handshake(self):
        """Noise XX, as the dialler."""
        chain = name = b"Noise_XX_25519_ChaChaPoly_SHA256"
        own, static, key = X25519PrivateKey.generate(), X25519PrivateKey.generate(), model.Key(self.seed)
        public = model.public_of(own)
        self.socket.sendall(b"\0\x20" + public)
        reply = self.packet()
        h = model.H(model.H(model.H(model.H(name) + public)) + reply[:32])

        def mix(secret, theirs):
            nonlocal chain
            chain, cipher_key = hkdf(chain, secret.exchange(X25519PublicKey.from_public_bytes(theirs)))
            return Cipher(cipher_key)
        cipher = mix(own, mix(own, reply[:32]).open(reply[32:80], h))
        cipher.open(reply[80:], h := model.H(h + reply[32:80]))
        sealed = cipher.seal(public := model.public_of(static), h := model.H(h + reply[80:]))
        identity = encode({1: b"\x08\x01\x12\x20" + key.public, 2: key.sign(b"noise-libp2p-static-key:" + public)})
        sealed += mix(static, reply[:32]).seal(identity, model.H(h + sealed))
        self.socket.sendall(len(sealed).to_bytes(2, "big") + sealed)
        self.outward, self.inward = map(Cipher, hkdf(chain, b""))

    def write(self, data):
        with self.lock:
            for i in range(0, len(data), 65000):
                sealed = self.outward.seal(data[i:i + 65000])
                self.socket.sendall(len(sealed).to_bytes(2, "big") + sealed)

    def read(self, size):
        while len(self.plain) < size:
            self.plain += self.inward.open(self.packet())
        data, self.plain = self.plain[:size], self.plain[size:]
        return data

    def yamux(self, kind, flags, stream, length, data=b""):
        self.write(struct.pack(">BBHII", 0, kind, flags, stream, length) + data)

    def stream(self, stream, data):
        with self.writing[stream]:
            while data:
                with self.credit_came:
                    self.credit_came.wait_for(lambda: self.credit[stream] or self.closed.is_set())
                    if self.closed.is_set():
                        raise ConnectionError("closed")
                    size = min(len(data), self.credit[stream], 60000)
                    self.credit[stream] -= size
                self.yamux(DATA, 0, stream, size, data[:size])
                data = data[size:]

    def send(self, kind, fields):
        self.stream(BULK if kind in (HEADERS, PAYLOADS, SNAPSHOT) else LIVE if kind == CHUNK else CONTROL, framed(bytes([kind]) + encode(fields)))

    def listen(self):
        with contextlib.suppress(OSError):
            while True:
                _, kind, flags, stream, length = struct.unpack(">BBHII", self.read(12))
                if kind == YAMUX_PING and flags & SYN:
                    self.yamux(YAMUX_PING, ACK, 0, length)
                elif kind < YAMUX_PING and flags & SYN:
                    self.streams[stream] = [bytearray(), None]
                    self.yamux(WINDOW_UPDATE, ACK, stream, 0)
                if kind == WINDOW_UPDATE and stream in self.credit:
                    with self.credit_came:
                        self.credit[stream] += length
                        self.credit_came.notify_all()
                elif kind == DATA and length:
                    data = self.read(length)
                    if stream in self.streams:
                        self.yamux(WINDOW_UPDATE, 0, stream, length)
                        self.take(stream, data)
        self.close()

    def take(self, stream, data):
        state = self.streams[stream]
        state[0] += data
        while (frame := take_frame(state[0])) is not None:
            if not state[1]:  # its protocol is still being agreed
                state[1] = frame.startswith(b"/tessel/")
                reply = framed(frame if state[1] or frame.startswith(b"/multistream") else b"na\n")
                self.yamux(DATA, 0, stream, len(reply), reply)
                continue
            kind, fields = frame[0], model.fields_of(frame[1:])
            if kind == HELLO:
                self.send(PONG, {1: first(fields, 2)})
            elif kind == PING:
                self.send(PONG, {1: first(fields, 1)})
            elif kind == GOODBYE:
                self.goodbye = first(fields, 1), first(fields, 2) / 1000
                self.close()
            elif kind in REPLIES:
                self.replies.setdefault(first(fields, 1), queue.Queue()).put((kind, fields))
            else:
                self.joined.set() if kind == STATUS else None
                self.inbox.put((kind, fields)) if self.handle else None

    def work(self):
        with contextlib.suppress(OSError):
            while message := self.inbox.get():
                self.handle(self, *message)

    def admitted(self, seconds=15):
        deadline = time.time() + seconds
        while not (self.joined.wait(0.02) or self.closed.is_set() or time.time() > deadline):
            pass
        return self.joined.is_set()

    def request(self, kind, fields):
        self.send(kind, fields | {1: (id := next(self.ids))})
        return id

    def reply(self, id, seconds=20):
        """A reply's kind and fields, or None if none comes."""
        deadline, replies = time.time() + seconds, self.replies.setdefault(id, queue.Queue())
        while True:
            with contextlib.suppress(queue.Empty):
                return replies.get(timeout=min(seconds, 0.5))
            if self.closed.is_set() or time.time() > deadline:
                return None

    def close(self):
        self.closed.set()
        self.inbox.put(None)
        with self.credit_came:
            self.credit_came.notify_all()
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)

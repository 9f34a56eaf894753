"""Carries every packet of a network on loopback, by the seam that the lab uses, so that a node can seem far away."""

import socket
import struct
import threading

# A frame begins with its source and its destination, and its header ends with the packet's length.
HEADER = struct.Struct("!4sH4sH19xH")
LOOPBACK = 127
# A node's other sockets send from an address that starts so, and ends with the node's port.
OTHER_SOCKETS = b"\x7f\xff"


class Switch:
    def __init__(self) -> None:
        self.delays_s: dict[int, float] = {}
        """How long what a node sends is held, by its port."""
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.socket.bind(("127.0.0.1", 0))
        threading.Thread(target=self.carry, daemon=True).start()

    def seam(self, node: int = 1) -> dict[str, str]:
        """Every node and command needs this variable, and a node that is to be delayed needs it for its own port."""
        own = socket.inet_ntoa(OTHER_SOCKETS + node.to_bytes(2))
        return {"ALIBI_SEAM": f"127.0.0.1:{self.socket.getsockname()[1]},1,{own}"}

    def carry(self) -> None:
        while True:
            frames = self.socket.recv(1 << 16)
            while len(frames) >= HEADER.size:
                from_ip, from_port, ip, port, length = HEADER.unpack_from(frames)
                # A stray packet is no frame, and nothing may leave loopback.
                if (from_ip[0], ip[0]) != (LOOPBACK, LOOPBACK) or not port:
                    break
                frame, frames = frames[: HEADER.size + length], frames[HEADER.size + length :]
                to = (socket.inet_ntoa(ip), port)
                node = int.from_bytes(from_ip[2:]) if from_ip.startswith(OTHER_SOCKETS) else from_port
                if delay_s := self.delays_s.get(node):
                    threading.Timer(delay_s, self.socket.sendto, (frame, to)).start()
                else:
                    self.socket.sendto(frame, to)

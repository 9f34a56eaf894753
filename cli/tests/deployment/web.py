"""A site at 11.0.0.1, and the name server that knows it as news.example. It prints who asks for what."""

import functools
import http.server
import socket
import sys
import threading

SITE = "11.0.0.1"

handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=sys.argv[1])
threading.Thread(target=http.server.ThreadingHTTPServer((SITE, 80), handler).serve_forever, daemon=True).start()
names = socket.socket(type=socket.SOCK_DGRAM)
names.bind((SITE, 53))
print("ready", flush=True)
while True:
    query, asker = names.recvfrom(512)
    question = query[12 : query.index(0, 12) + 5]
    is_known = question.startswith(b"\4news\7example\0")
    print("asked by", asker[0], "for the site" if is_known else "for another", flush=True)
    has_answer = is_known and question.endswith(b"\0\1\0\1")
    head = query[:2] + bytes([0x81, 0x80 if is_known else 0x83, 0, 1, 0, has_answer, 0, 0, 0, 0])
    answer = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(SITE)
    names.sendto(head + question + answer * has_answer, asker)

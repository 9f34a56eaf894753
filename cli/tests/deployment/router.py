"""Host 4's router, as far as UPnP goes. It forwards what it is asked to, but for port 7401, which is another machine's."""

import http.server
import re
import socket
import subprocess
import threading

OWN = "10.0.4.1"
SERVICE = "urn:schemas-upnp-org:service:WANIPConnection:1"
ARGUMENTS = ["RemoteHost", "ExternalPort", "Protocol", "InternalPort", "InternalClient", "LeaseDuration"]
PAGES = {
    "/": f"<root><device><serviceList><service><serviceType>{SERVICE}</serviceType><SCPDURL>/actions</SCPDURL>"
    "<controlURL>/control</controlURL></service></serviceList></device></root>",
    "/actions": "<scpd><actionList><action><name>AddPortMapping</name><argumentList>"
    + "".join(f"<argument><name>New{name}</name><direction>in</direction></argument>" for name in ARGUMENTS)
    + "</argumentList></action></actionList></scpd>",
}
TAKEN = (
    "<Fault><detail><UPnPError><errorCode>718</errorCode><errorDescription>Conflict</errorDescription></UPnPError>"
    "</detail></Fault>"
)


class Handler(http.server.BaseHTTPRequestHandler):
    def answer(self, status: int, body: str) -> None:
        self.send_response(status)
        self.end_headers()
        self.wfile.write(body.encode())

    def do_GET(self) -> None:
        self.answer(200, PAGES[self.path])

    def do_POST(self) -> None:
        asked = dict(re.findall(r"<New(\w+)>([^<]*)<", self.rfile.read(int(self.headers["Content-Length"])).decode()))
        if asked["ExternalPort"] == "7401":
            self.answer(500, f"<Envelope><Body>{TAKEN}</Body></Envelope>")
            return
        rule = f"{asked['Protocol'].lower()} dport {asked['ExternalPort']} dnat to {asked['InternalClient']}"
        subprocess.run(["nft", f"insert rule nat in ip daddr 198.51.100.4 {rule}:{asked['InternalPort']}"], check=True)
        print(rule, "for", asked["LeaseDuration"], flush=True)
        self.answer(200, "<Envelope><Body><AddPortMappingResponse/></Body></Envelope>")


threading.Thread(target=http.server.HTTPServer((OWN, 5000), Handler).serve_forever, daemon=True).start()
searches = socket.socket(type=socket.SOCK_DGRAM)
searches.bind(("", 1900))
group = socket.inet_aton("239.255.255.250") + socket.inet_aton(OWN)
searches.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, group)
print("ready", flush=True)
while True:
    searches.sendto(f"HTTP/1.1 200 OK\r\nLOCATION: http://{OWN}:5000/\r\n\r\n".encode(), searches.recvfrom(2048)[1])

"""Twilio's request signatures, and the part of its REST API that redirects a call."""

import asyncio
import base64
import hmac
import socket

from aiohttp import web

ACCOUNT_SID = "AC1"
AUTH_TOKEN = "0123456789abcdef0123456789abcdef"
API_PORT = 7400
CALLS_PATH = f"/2010-04-01/Accounts/{ACCOUNT_SID}/Calls"


def sign_request(url: str, form: dict[str, str]) -> dict[str, str]:
    """Return the headers of a request to `url`, whose fragment is not signed."""
    text = url.partition("#")[0] + "".join(name + value for name, value in sorted(form.items()))
    digest = hmac.digest(AUTH_TOKEN.encode(), text.encode(), "sha1")
    return {"X-Twilio-Signature": base64.b64encode(digest).decode()}


class TwilioApi:
    """Serves the calls of one caller process. A call's id contains the address of its process."""

    def __init__(self, host: str) -> None:
        self.host = host
        # The TwiML documents that are to replace each call's current one.
        self.redirects: dict[str, asyncio.Queue[str]] = {}

    def list_routes(self) -> list[web.RouteDef]:
        return [web.post(f"{CALLS_PATH}/{{call_sid}}.json", self.handle_redirect)]

    async def start_server(self) -> web.AppRunner:
        application = web.Application()
        application.add_routes(self.list_routes())
        runner = web.AppRunner(application, shutdown_timeout=0.1)
        await runner.setup()
        await web.TCPSite(runner, self.host, API_PORT).start()
        return runner

    def create_call_sid(self) -> str:
        call_sid = f"CA{socket.inet_aton(self.host).hex()}{len(self.redirects)}"
        self.redirects[call_sid] = asyncio.Queue()
        return call_sid

    async def handle_redirect(self, request: web.Request) -> web.Response:
        call_sid = request.match_info["call_sid"]
        form = await request.post()
        host = socket.inet_ntoa(bytes.fromhex(call_sid[2:10]))
        if host != self.host:
            raise web.HTTPTemporaryRedirect(request.url.with_host(host))
        self.redirects[call_sid].put_nowait(str(form["Twiml"]))
        return web.json_response({})

"""Operators, the access log, masking and the webhook, on a call with card and bank numbers."""

import base64
import hmac
import json
import queue
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

import jsonschema
import pytest
import yaml
from conftest import REPOSITORY, Console, build_script, open_call, save_screenshot, sign_in
from local_cluster import start_cluster, wait_until
from playwright.sync_api import Page, expect

CALLER = "+15550100216"
ROLES = ["viewer", "listener", "approver", "administrator"]
PROXY_TOKEN = "proxy-token-of-the-test"
WEBHOOK_KEY = bytes(range(32))
SECRET_WORDS = ["one one one", "two zero three zero", "five six seven eight"]
POLICY_WORDS = "four eight two one nine three zero seven seven five"
API_DOCUMENT = yaml.safe_load((REPOSITORY / "docs/openapi/admin.yaml").read_text())

# These tests share one cluster, in order.
pytestmark = pytest.mark.xdist_group("access")
deliveries: queue.Queue[Any] = queue.Queue()


class WebhookHandler(BaseHTTPRequestHandler):
    """Fails the first request."""

    statuses = iter([500])

    def do_POST(self) -> None:
        deliveries.put((self.headers, self.rfile.read(int(self.headers["content-length"]))))
        self.send_response(next(self.statuses, 204))
        self.end_headers()


@pytest.fixture(scope="module")
def console(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Console]:
    server = HTTPServer(("127.0.0.1", 0), WebhookHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    settings = [
        f'console.proxy_token="{PROXY_TOKEN}"',
        f'console.webhook_url="http://127.0.0.1:{server.server_port}/"',
        f'console.webhook_secret="whsec_{base64.b64encode(WEBHOOK_KEY).decode()}"',
    ]
    script = build_script(
        CALLER,
        "My policy number is 4821930775.",
        "My kitchen flooded.",
        "Take 4111111111111111 or use sort code 203040 account 1234 [pause 600ms] 5678 please.",
    )
    with start_cluster(tmp_path_factory.mktemp("access"), *settings) as cluster:
        console = Console(cluster)
        with console.start_call("card", script) as caller:
            caller.wait(120)
        wait_until(lambda: console.find_calls(CALLER)[0]["state"] == "archived")
        yield console


@pytest.fixture(scope="module")
def tokens(console: Console) -> dict[str, str]:
    return {role: console.add_operator(f"{role}@example.com", role) for role in ROLES}


@pytest.fixture(scope="module")
def call_id(console: Console) -> str:
    return str(console.find_calls(CALLER)[0]["id"])


def test_each_role_is_refused_on_every_route_above_it(
    console: Console, tokens: dict[str, str]
) -> None:
    source = (REPOSITORY / "crates/kiln-admin/src/console/api.rs").read_text()
    assert source.count('"/') == len(API_DOCUMENT["paths"]), "every route is documented"
    for template, operations in API_DOCUMENT["paths"].items():
        ((method, operation),) = operations.items()
        path = template[1:].format(id="f" * 32, format="wav")
        body: Any = {} if method == "post" else None
        assert console.send_request(path, "wrong", body).status == 401
        for role, token in tokens.items():
            headers = {
                "x_forwarded_user": f"{role}@Example.com",
                "content_type": "application/json",
            }
            is_refused = ROLES.index(role) < ROLES.index(operation["x-role"])
            for response in [
                console.send_request(path, token, body, x_forwarded_user=f"{ROLES[3]}@example.com"),
                console.send_request(path, PROXY_TOKEN, body, **headers),
            ]:
                assert response.status in ([403] if is_refused else [200, 400, 404]), (role, path)


def test_proxy_signs_in_known_operators_only(
    page: Page, console: Console, tokens: dict[str, str]
) -> None:
    for headers in [
        {"content_type": "application/json"},
        {"content_type": "application/json", "x_forwarded_user": "unknown@example.com"},
        {"content_type": "text/plain", "x_forwarded_user": "administrator@example.com"},
    ]:
        assert console.send_request("erasures", PROXY_TOKEN, {}, **headers).status == 403
    page.get_by_role("button", name="Sign out").click()
    page.set_extra_http_headers(
        {"authorization": f"Bearer {PROXY_TOKEN}", "x-forwarded-user": "viewer@example.com"}
    )
    page.reload()
    expect(page.locator("#operator")).to_have_text("viewer@example.com, viewer")
    open_call(page, CALLER)
    expect(page.locator(".transcript")).to_contain_text("sort code [masked] account [masked]")
    expect(page.locator(".player")).to_have_count(0)


def test_tokens_are_hashed_replaced_and_revoked(page: Page, console: Console) -> None:
    old_token = console.add_operator("temporary", "approver")
    token = console.add_operator("Temporary", "viewer")
    assert console.send_request("session", old_token).status == 401
    for path in console.cluster.directory.glob(".kiln/data/archive/documents/*/*"):
        assert token not in path.name and token.encode() not in path.read_bytes()
    page.get_by_role("button", name="Sign out").click()
    sign_in(page, token)
    expect(page.locator("#operator")).to_have_text("temporary, viewer")
    console.run_command("operators", "revoke", "temporary")
    expect(page.get_by_role("alert")).to_have_text("The token is not valid.")
    assert "temporary" not in console.run_command("operators", "list")


@pytest.mark.parametrize("role", ROLES[1:])
def test_only_an_administrator_gets_card_and_bank_numbers(
    console: Console, tokens: dict[str, str], call_id: str, role: str, tmp_path: Path
) -> None:
    for suffix in ["", "/export/json", "/recording", "/export/wav"]:
        content = console.send_request(f"calls/{call_id}{suffix}", tokens[role]).read()
        if content.startswith(b"RIFF"):
            (tmp_path / "call.wav").write_bytes(content)
            content = console.run_command("wav", "decode", str(tmp_path / "call.wav")).encode()
        text = content.decode()
        assert POLICY_WORDS in text and "Your claim is open" in text
        expected = SECRET_WORDS if role == "administrator" else []
        assert [words for words in SECRET_WORDS if words in text] == expected, text


def test_webhook_is_signed_masked_and_retried(call_id: str) -> None:
    # The receiver fails the first request.
    for event_id, event_type in [
        *[(f"{call_id}-1", "call.transferring")] * 2,
        (call_id, "call.transferred"),
    ]:
        headers, body = deliveries.get(timeout=60)
        message = f"{event_id}.{headers['webhook-timestamp']}.".encode() + body
        signature = base64.b64encode(hmac.digest(WEBHOOK_KEY, message, "sha256")).decode()
        assert (headers["webhook-id"], headers["webhook-signature"]) == (
            event_id,
            f"v1,{signature}",
        )
        assert abs(int(headers["webhook-timestamp"]) - time.time()) < 600
        event = json.loads(body)
        jsonschema.validate(event, API_DOCUMENT | {"$ref": "#/components/schemas/WebhookEvent"})
        call, transfer = event["data"], event["transfer"]
        assert (event["type"], call["labels"]["policy"]) == (event_type, "4821930775")
        assert (transfer["policy"], transfer["claim"]) == ("4821930775", call["labels"]["claim"])
        assert "kitchen" in transfer["summary"]
        assert "open_claim" in [action["tool"] for action in call["actions"]]
        assert {line["speaker"] for line in call["transcript"]} == {"agent", "caller"}
        assert [words for words in SECRET_WORDS if words in body.decode()] == []


def test_access_log_names_who_listened_exported_and_erased(
    page: Page, console: Console, tokens: dict[str, str], call_id: str
) -> None:
    initial_count = len(console.read_json("operators", "audit")["accesses"])
    open_call(page, CALLER)
    token = console.add_operator("reader", "viewer")
    earlier_accesses = console.read_json("operators", "audit")["accesses"]
    assert all(access["kind"] == "read" for access in earlier_accesses[initial_count:])
    earlier_count = len(earlier_accesses)
    for _ in range(2):
        console.send_request(f"calls/{call_id}", token)
    console.run_command("calls", "show", call_id, "--operator=operator-1")
    for role, suffix in zip(ROLES, ["recording", "recording", "export/json"], strict=False):
        console.send_request(f"calls/{call_id}/{suffix}", tokens[role])
    console.run_command("calls", "export", call_id, "call.wav", "--operator=operator-1")
    console.send_request("erasures", tokens["administrator"], {"caller": CALLER})
    accesses = console.read_json("operators", "audit")["accesses"]
    assert [(access["operator"], access["kind"]) for access in accesses[earlier_count:]] == [
        ("reader", "read"),
        ("operator-1 (command)", "read"),
        ("listener@example.com", "listen"),
        ("approver@example.com", "export"),
        ("operator-1 (command)", "export"),
        ("administrator@example.com", "erase"),
    ]
    page.get_by_role("link", name="Who listened").click()
    expect(page.locator("td a")).to_have_text([call_id] * len(accesses))
    save_screenshot(page, "accesses")

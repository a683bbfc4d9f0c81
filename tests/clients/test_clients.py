"""Each client purges with only its base URL and token changed, and every edge must then show it."""

import io
import itertools
import json
import os
import signal
import subprocess
import sys
import tempfile
import unittest
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from importlib import import_module
from pathlib import Path
from typing import Any
from unittest import mock

from cluster import Cluster, Origin, eventually

HOST = "p0.example"
cluster: Cluster


def setUpModule() -> None:
    global cluster
    sys.addaudithook(stay_on_loopback)
    # No AWS client may find the machine's own credentials or endpoints.
    aws = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
    aws |= dict.fromkeys(["AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE", "BOTO_CONFIG"], os.devnull)
    aws |= {"AWS_EC2_METADATA_DISABLED": "true", "AWS_DEFAULT_REGION": "us-east-1", "no_proxy": "127.0.0.1"}
    unittest.enterModuleContext(mock.patch.dict(os.environ, aws, clear=True))
    cluster = Cluster()
    unittest.addModuleCleanup(cluster.stop)


def stay_on_loopback(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "socket.getaddrinfo" and arguments[0] != "127.0.0.1":
        raise RuntimeError(f"a client tried to reach {arguments[0]}")


@contextmanager
def purging(*paths: str, soft: bool = False, whole_site: bool = False, host: str = HOST) -> Iterator[None]:
    """Caches pages everywhere and changes them. The block must purge those, and leave a bystander alone."""
    bystander = ("p1.example" if whole_site else HOST, f"/bystander/{Origin.version}")
    for path in paths:
        cluster.versions(host, path)
    cached = cluster.versions(*bystander)
    Origin.version += 1
    Origin.revalidated.clear()
    assert all(Origin.version not in cluster.versions(host, path) for path in paths), "it was not cached"
    yield
    eventually(f"{paths} are new", lambda: all(cluster.versions(host, p) == {Origin.version} for p in paths))
    assert cluster.versions(*bystander) == cached, "a bystander was purged"
    assert not soft or Origin.revalidated >= set(paths), "a soft purge did not keep the copy"


def javascript(sdk: str, method: str, arguments: dict[str, Any]) -> Any:
    name = method.split("_")[0] + "".join(word.title() for word in method.split("_")[1:])
    command = ["node", str(Path(__file__).with_name("call.cjs")), sdk, name, json.dumps(arguments)]
    environment = os.environ | {"INTAKE": cluster.intake, "TOKEN": cluster.token}
    return json.loads(subprocess.check_output(command, env=environment))


class PythonFastly(unittest.TestCase):
    def call(self, method: str, **arguments: Any) -> Any:
        fastly = import_module("fastly")
        configuration = fastly.Configuration()
        configuration.host, configuration.api_token = cluster.intake, cluster.token
        with fastly.ApiClient(configuration) as client:
            api = import_module("fastly.api.purge_api").PurgeApi(client)
            try:
                result = getattr(api, method)(**arguments)
            except fastly.ApiException as error:
                return {"refused": error.status}
        return result if isinstance(result, dict) else result.to_dict()

    def test_url(self) -> None:
        for url, path in [
            ("p0.example/plain", "/plain"),
            ("https://p0.example/search?q=a+b&next=/x", "/search?next=/x&q=a+b"),
            ("p0.example/story?amp", "/story?amp"),
            ("p0.example/find?q=a%20b&all", "/find?q=a%20b&all"),
            ("p0.example/api?populate=*", "/api?populate=*"),
            ("p0.example/full/198,/0/a.jpg", "/full/198,/0/a.jpg"),
            ("p0.example/café/menu", "/caf%C3%A9/menu"),
            ("p0.example/a b/%E2%82%ac", "/a%20b/%E2%82%AC"),
            ("p0.example/sale/50%/a%20b", "/sale/50%/a%20b"),
            ("p0.example/a%20b?off=50%&q=%C3%A9", "/a%20b?off=50%&q=%C3%A9"),
            ("p0.example/post?a=1&#038;b=2", "/post?a=1&b=2"),
        ]:
            with self.subTest(url), purging(path):
                self.assertEqual(self.call("purge_single_url", cached_url=url).get("status"), "ok")

    def test_tag(self) -> None:
        for tag, path in [
            ("sport", "/Sport/1"),
            ("a+b", "/a+b/1"),
            ("thé", "/th%C3%A9/1"),
            ("x/y", "/x%2Fy/1"),
            ("all-*", "/all-*/1"),
            (r"App\Models\Post", "/App%5CModels%5CPost/1"),
            ("c#1", "/c%231/1"),
            (r"App\Post/7", "/App%5CPost%2F7/1"),
            ("news", "/;pages;news;/1"),
        ]:
            with self.subTest(tag), purging(path):
                self.assertEqual(
                    self.call("purge_tag", service_id="p0", surrogate_key=tag).get("status"), "ok"
                )

    def test_soft(self) -> None:
        with purging("/gentle/1", soft=True):
            self.call("purge_tag", service_id="p0", surrogate_key="gentle", fastly_soft_purge=1)

    def test_batch(self) -> None:
        keys: Any
        for keys in [{"surrogate_key": "one twö"}, {"purge_response": {"surrogate_keys": ["one", "twö"]}}]:
            with self.subTest(keys), purging("/one/1", "/tw%C3%B6/1"):
                self.assertEqual(set(self.call("bulk_purge_tag", service_id="p0", **keys)), {"one", "twö"})

    def test_everything(self) -> None:
        with purging("/any", "/other/page", whole_site=True):
            self.assertEqual(self.call("purge_all", service_id="p0"), {"status": "ok"})

    def test_refusal(self) -> None:
        self.assertEqual(self.call("purge_single_url", cached_url="p1.example/"), {"refused": 403})


class JavaScriptFastly(PythonFastly):
    def call(self, method: str, **arguments: Any) -> Any:
        return javascript("fastly", method, arguments)


class PythonCloudflare(unittest.TestCase):
    def call(self, method: str, **arguments: Any) -> Any:
        cloudflare = import_module("cloudflare")
        with cloudflare.Cloudflare(api_token=cluster.token, base_url=f"{cluster.intake}/client/v4") as client:
            try:
                return getattr(client.cache, method)(zone_id="p0", **arguments).to_dict()
            except cloudflare.APIStatusError as error:
                return {"refused": error.status_code}

    def test_keys(self) -> None:
        keys: Any
        for keys, path in [
            ({"files": ["https://p0.example/crème?b=2&a=1"]}, "/cr%C3%A8me?a=1&b=2"),
            ({"files": [{"url": "https://p0.example/object", "headers": {"Origin": "x"}}]}, "/object"),
            ({"tags": ["NEWS"]}, "/news/1"),
            ({"prefixes": ["p0.example/images/2027"]}, "/images/2027/a.png"),
            ({"prefixes": ["p0.example/top-page"]}, "/top-page?a=1"),
        ]:
            with self.subTest(keys), purging(path):
                self.assertEqual(len(self.call("purge", **keys)["id"]), 32)

    def test_whole_site(self) -> None:
        keys: Any
        for keys in [{"hosts": [HOST]}, {"purge_everything": True}]:
            with self.subTest(keys), purging("/any", "/other/page", whole_site=True):
                self.call("purge", **keys)

    def test_soft(self) -> None:
        with purging("/mild/1", soft=True):
            self.call("invalidate", tags=["mild"])

    def test_refusal(self) -> None:
        self.assertEqual(self.call("purge", files=["/no-host"]), {"refused": 400})


class JavaScriptCloudflare(PythonCloudflare):
    def call(self, method: str, **arguments: Any) -> Any:
        return javascript("cloudflare", method, {"zone_id": "p0", **arguments})


class LookUps(unittest.TestCase):
    def test_cloudflare_finds_its_zone_and_purges_it(self) -> None:
        cloudflare = import_module("cloudflare")
        for credentials in [
            {"api_token": cluster.token},
            {"api_key": cluster.token, "api_email": "a@p0.example"},
        ]:
            with cloudflare.Cloudflare(base_url=f"{cluster.intake}/client/v4", **credentials) as client:
                self.assertEqual(client.user.tokens.verify().status, "active")
                [zone] = client.zones.list(name=HOST)
                self.assertEqual(client.zones.get(zone_id=zone.id).name, HOST)
                with purging("/found"):
                    client.cache.purge(zone_id=zone.id, files=[f"https://{HOST}/found"])

    def test_fastly_finds_its_service(self) -> None:
        fastly = import_module("fastly")
        configuration = fastly.Configuration()
        configuration.host, configuration.api_token = cluster.intake, cluster.token
        with fastly.ApiClient(configuration) as client:
            services = import_module("fastly.api.service_api").ServiceApi(client)
            [listed] = services.list_services()
            self.assertEqual(services.get_service(service_id=listed.id).name, "p0")
            self.assertEqual(services.search_service(name="p0").id, "p0")
            self.assertEqual(services.get_service_detail(service_id="p0").active_version.number, 1)
            tokens = import_module("fastly.api.tokens_api").TokensApi(client)
            self.assertEqual(tokens.get_token_current().services, ["p0"])


class FastlyPurge(unittest.TestCase):
    def test_purge_sent_to_the_site_itself(self) -> None:
        edge = cluster.edges[0]
        cluster.set_publisher("p2", "--host", "127.0.0.1")
        options: dict[str, Any] = {"url": f"http://{edge}/own?a=1"}
        self.assertEqual(javascript("fastly-purge", "url", options), {"refused": 403})

        cluster.set_publisher("p2", "--purge-from", "127.0.0.1")
        self.assertEqual(javascript("fastly-purge", "url", options), {"refused": 403})

        cluster.set_publisher("p2", "--purge-at-edges", "true")
        for soft in [False, True]:
            with purging("/own?a=1", host=edge, soft=soft):
                reply = javascript("fastly-purge", "url", options | {"softPurge": soft})
                self.assertEqual(reply["status"], "ok")


class Generated(unittest.TestCase):
    """A client that openapi-python-client generates from the document that an intake serves."""

    @classmethod
    def setUpClass(cls) -> None:
        folder = cls.enterClassContext(tempfile.TemporaryDirectory())
        tools = Path(sys.executable).parent
        command = ["openapi-python-client", "generate", "--meta", "none", "--fail-on-warning"]
        command += ["--url", f"{cluster.intake}/v1/openapi.json", "--output-path", f"{folder}/generated"]
        subprocess.run(command, check=True, cwd=folder, env=os.environ | {"PATH": str(tools)})
        sys.path.append(folder)

    def call(self, token: str, operation: str, intake: int = 0, **arguments: Any) -> Any:
        client = import_module("generated").AuthenticatedClient(cluster.intakes[intake], token)
        with client:
            reply = import_module(f"generated.api.default.{operation}").sync_detailed(
                client=client, **arguments
            )
        self.assertEqual(reply.parsed.to_dict().keys(), json.loads(reply.content).keys())
        return reply.parsed

    def test_a_customer_is_onboarded_makes_a_narrow_token_purges_and_revokes_it(self) -> None:
        """Each step is at another intake than the last, with no wait between them."""
        models, call, host = import_module("generated.models"), self.call, "shop.example"
        role = models.NewOperator(role=models.Role.MANAGER, label="portal")
        portal = call(cluster.operator_token, "add_operator", body=role).token
        record = models.PublisherRecord(hosts=[host], origin=f"http://127.0.0.1:{cluster.origin.server_port}")
        self.assertEqual(call(portal, "put_publisher", 1, id="shop", body=record).hosts, [host])
        self.assertEqual(call(portal, "put_publisher", 2, id="rival", body=record).code, "conflict")
        own = call(portal, "add_token", 0, id="shop", body=models.NewToken()).token
        terms = models.NewToken(kinds=[models.Kind.URLS], prefixes=[f"{host}/blog"], expires_in_s=3600)
        narrow = call(own, "add_token", 1, id="shop", body=terms)

        def purge(path: str, intake: int) -> Any:
            body = models.Request(urls=[f"https://{host}{path}"])
            return call(narrow.token, "purge", intake, body=body, wait=models.PurgeWait.APPLIED)

        self.assertEqual(cluster.versions(host, "/blog/a"), {Origin.version})
        Origin.version += 1
        self.assertTrue(purge("/blog/a", 2).done)
        self.assertEqual(cluster.versions(host, "/blog/a"), {Origin.version})
        self.assertEqual(purge("/cart", 0).code, "forbidden")
        call(own, "revoke_token", 1, id="shop", token_id=narrow.id)
        self.assertEqual([purge("/blog/a", intake).code for intake in range(3)], ["unauthorized"] * 3)

        entries = call(portal, "audit", 2, publisher="shop").entries
        self.assertEqual([entry.label for entry in entries], [None, None, "portal", "portal"])
        self.assertIn("shop", [each.id for each in call(portal, "list_publishers").publishers])
        call(portal, "remove_publisher", 1, id="shop")
        self.assertEqual(call(own, "list_tokens", 2, id="shop").code, "unauthorized")

    def test_every_operation_gives_its_whole_reply(self) -> None:
        models, call = import_module("generated.models"), partial(self.call, cluster.token)
        url = f"https://{HOST}/generated"
        body, wait = models.Request(urls=[url]), models.PurgeWait.APPLIED
        with purging("/generated"):
            waited = call("purge", body=body, wait=wait)
            self.assertEqual((waited.done, waited.servers.pending, waited.lagging), (True, 0, []))
            self.assertEqual(cluster.versions(HOST, "/generated"), {Origin.version})
        self.assertIsInstance(call("purge", body=body, wait=wait, timeout_s=0).done, bool)
        saved = call("purge", body=body)
        self.assertEqual((saved.understood.urls, bool(saved.done)), ([url], False))
        self.assertTrue(call("receipt", id=saved.id, wait=models.ReceiptWait.APPLIED).done)
        self.assertEqual(call("history", url_query=url).purges[0].id, saved.id)
        self.assertEqual(call("explain", url_query=url).edges[0].findings[0].verdict, "purged")
        self.assertEqual(call("purge", body=models.Request(urls=["/no-host"])).code, "bad_key")

    def test_lines_go_as_a_file_and_come_back_as_text(self) -> None:
        lines = b'{"urls": ["/no-host"]}\n{"tags": ["a"], "again_after_s": 5, "reason": "why"}\n'
        body = import_module("generated.types").File(io.BytesIO(lines))
        with import_module("generated").AuthenticatedClient(cluster.intake, cluster.token) as client:
            text = import_module("generated.api.default.purge_lines").sync(client=client, body=body)
        parse = import_module("generated.models").LineResult.from_dict
        refused, saved = (parse(json.loads(line)) for line in text.splitlines())
        self.assertEqual((refused.code, saved.understood.again_after_s), ("bad_key", 5))


def invalidation(reference: str, *paths: str) -> dict[str, Any]:
    return {"Paths": {"Quantity": len(paths), "Items": list(paths)}, "CallerReference": reference}


def boto3_client(intake: int = 0) -> Any:
    keys = {
        "aws_access_key_id": "any",
        "aws_secret_access_key": "any",
        "aws_session_token": cluster.token,
    }
    return import_module("boto3").client("cloudfront", endpoint_url=cluster.intakes[intake], **keys)


class Boto3(unittest.TestCase):
    def call(self, method: str, **arguments: Any) -> Any:
        client = boto3_client()
        if method == "wait":
            waiter = client.get_waiter("invalidation_completed")
            return waiter.wait(WaiterConfig={"Delay": 0.05, "MaxAttempts": 1200}, **arguments) or {}
        try:
            return getattr(client, method)(**arguments)
        except client.exceptions.ClientError as error:
            return {"refused": error.response["Error"]["Code"]}

    def create(self, batch: dict[str, Any], distribution: str = "p0") -> Any:
        reply = self.call("create_invalidation", DistributionId=distribution, InvalidationBatch=batch)
        return reply.get("Invalidation", reply)

    def test_paths_wildcards_and_tags_are_purged_once_the_waiter_returns(self) -> None:
        paths = ["/menu/café&<b>.html", "/img/hero.jpg*", "/docs/*", "#sport"]
        pages = [
            "/menu/caf%C3%A9&%3Cb%3E.html",
            "/img/hero.jpg",
            "/img/hero.jpg?w=9",
            "/docs/a/b",
            "/sport/1",
        ]
        batch = invalidation(self.id(), *paths)
        with purging(*pages):
            created = self.create(batch)
            self.assertEqual(created["InvalidationBatch"], batch)
            self.assertEqual(self.call("wait", DistributionId="p0", Id=created["Id"]), {})
            self.assertEqual(
                [cluster.versions(HOST, page) for page in pages], [{Origin.version}] * len(pages)
            )
        found = self.call("get_invalidation", DistributionId="p0", Id=created["Id"])["Invalidation"]
        self.assertEqual(found.keys(), {"Id", "Status", "CreateTime", "InvalidationBatch"})
        self.assertEqual((found["Status"], found["InvalidationBatch"]), ("Completed", batch))
        listed = self.call("list_invalidations", DistributionId="p0")["InvalidationList"]["Items"]
        self.assertEqual(listed[0], {name: found[name] for name in ["Id", "Status", "CreateTime"]})

    def test_errors(self) -> None:
        batch = invalidation(self.id(), "/a")
        self.assertEqual(self.create(batch, "p1"), {"refused": "NoSuchDistribution"})
        self.assertEqual(self.create(invalidation(self.id(), "a")), {"refused": "InvalidArgument"})
        reply = self.call("get_invalidation", DistributionId="p0", Id="I1")
        self.assertEqual(reply, {"refused": "NoSuchInvalidation"})
        with mock.patch.object(cluster, "token", "wrong"):
            self.assertEqual(self.create(batch), {"refused": "AccessDenied"})


class JavaScriptCloudFront(Boto3):
    def call(self, method: str, **arguments: Any) -> Any:
        return javascript("cloudfront", method, arguments)


class AwsCli(Boto3):
    """With the profile that the manual shows."""

    def call(self, method: str, **arguments: Any) -> Any:
        command = ["wait", "invalidation-completed"] if method == "wait" else [method.replace("_", "-")]
        with tempfile.NamedTemporaryFile("w") as config:
            config.write(f"[profile larkspur]\nendpoint_url = {cluster.intake}\naws_access_key_id = any\n")
            config.write(f"aws_secret_access_key = any\naws_session_token = {cluster.token}\n")
            config.flush()
            aws = [sys.executable, "-m", "awscli", "--profile", "larkspur", "cloudfront", *command]
            result = subprocess.run(
                [*aws, "--cli-input-json", json.dumps(arguments)],
                env=os.environ | {"AWS_CONFIG_FILE": config.name},
                capture_output=True,
                text=True,
                check=False,
            )
        if result.returncode:
            return {"refused": result.stderr.partition("(")[2].partition(")")[0] or result.stderr}
        return json.loads(result.stdout or "{}")


class CloudFrontAcrossIntakes(unittest.TestCase):
    def create(self, intake: int, batch: dict[str, Any]) -> str:
        reply = boto3_client(intake).create_invalidation(DistributionId="p0", InvalidationBatch=batch)
        return str(reply["Invalidation"]["Id"])

    def test_a_repeated_reference_names_the_first_invalidation(self) -> None:
        """An intake that is too slow to tell purges again, so each try has a reference of its own."""
        references = (f"repeat-{number}" for number in itertools.count())

        def is_recognised(path: str) -> bool:
            reference = next(references)
            first = self.create(0, invalidation(reference, "/once"))
            try:
                is_same = self.create(1, invalidation(reference, path)) == first
            except import_module("botocore.exceptions").ClientError as error:
                self.assertEqual(
                    (path, error.response["Error"]["Code"]), ("/b", "InvalidationBatchAlreadyExists")
                )
                return True
            self.assertFalse(is_same and path == "/b")
            return is_same

        eventually("a repeat gets the first ID", lambda: is_recognised("/once"))
        eventually("a repeat with another path is refused", lambda: is_recognised("/b"))

    def test_pages_list_each_invalidation_once_and_newest_first(self) -> None:
        made = [self.create(number % 3, invalidation(f"page-{number}", "/a")) for number in range(5)]
        javascript("cloudflare", "purge", {"zone_id": "p0", "tags": ["another-api"]})
        paginator = boto3_client(1).get_paginator("list_invalidations")

        def listed() -> list[list[str]]:
            pages = paginator.paginate(DistributionId="p0", PaginationConfig={"PageSize": 2, "MaxItems": 5})
            return [[item["Id"] for item in page["InvalidationList"]["Items"]] for page in pages]

        eventually("all are listed", lambda: listed() == [made[:2:-1], made[2:0:-1], made[:1]])

    def test_it_is_in_progress_while_a_server_may_still_serve_the_old_page(self) -> None:
        client = boto3_client()
        os.kill(cluster.edge_pids[0], signal.SIGSTOP)
        try:
            made = self.create(0, invalidation("paused", "/paused"))
            status = client.get_invalidation(DistributionId="p0", Id=made)["Invalidation"]["Status"]
            bearer = {"Authorization": f"Bearer {cluster.token}"}
            receipt = import_module("httpx").get(f"{cluster.intake}/v1/purges/{made}", headers=bearer).json()
        finally:
            os.kill(cluster.edge_pids[0], signal.SIGCONT)
        # On a slow host, the server's lease may have run out by then.
        self.assertTrue(status == "InProgress" or receipt["done"], receipt)


class Wagtail(unittest.TestCase):
    def test_its_cloudfront_backend_needs_only_the_environment(self) -> None:
        keys = {
            "AWS_ACCESS_KEY_ID": "any",
            "AWS_SECRET_ACCESS_KEY": "any",
            "AWS_SESSION_TOKEN": cluster.token,
        }
        backend = import_module("wagtail.contrib.frontend_cache.backends").CloudfrontBackend
        with (
            mock.patch.dict(os.environ, AWS_ENDPOINT_URL_CLOUDFRONT=cluster.intake),
            purging("/post/?page=2"),
        ):
            backend({"DISTRIBUTION_ID": "p0", **keys}).purge("https://p0.example/post/?page=2")

    def test_purge_once_the_publisher_allows_it(self) -> None:
        backend = {
            "BACKEND": "wagtail.contrib.frontend_cache.backends.HTTPBackend",
            "LOCATION": cluster.intake,
        }
        import_module("django.conf").settings.configure(WAGTAILFRONTENDCACHE={"larkspur": backend})
        import_module("django").setup()
        cache = import_module("wagtail.contrib.frontend_cache.utils")
        with self.assertLogs("wagtail.frontendcache", "ERROR") as logs:
            cache.purge_url_from_cache("https://p0.example/blog/")
        self.assertIn("403", logs.output[0])

        cluster.set_publisher("p0", "--purge-from", "127.0.0.1")
        with purging("/blog/", "/blog/?page=2"):
            cache.purge_urls_from_cache(["https://p0.example/blog/", "http://p0.example:8000/blog/?page=2"])


if __name__ == "__main__":
    unittest.main()

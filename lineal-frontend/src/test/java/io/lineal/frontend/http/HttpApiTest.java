package io.lineal.frontend.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.lineal.client.RefusedException;
import io.lineal.client.SessionToken;
import io.lineal.client.UnknownOutcomeException;
import io.lineal.frontend.TestNode;
import io.lineal.protocol.Key;
import io.lineal.protocol.Limits;
import io.lineal.protocol.ReadLevel;
import io.lineal.protocol.Status;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class HttpApiTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final String PATH = "/v1/records/k";

  @AutoClose private final TestNode node = new TestNode();

  @AutoClose
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Sends a body in which apostrophes stand for quotes, with the Content-Type of curl -d. */
  private HttpResponse<String> sendRequest(
      String method, String path, String body, String... headers) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://" + node.getConfig(0).getHttpAddress() + path))
            .header("Content-Type", "application/x-www-form-urlencoded")
            .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    if (headers.length > 0) {
      request.headers(headers);
    }
    return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private HttpResponse<String> sendGet(String path, String... headers) throws Exception {
    return sendRequest("GET", path, "", headers);
  }

  private static void assertJson(HttpResponse<String> response, String expected)
      throws IOException {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    assertThat(MAPPER.readTree(response.body()))
        .isEqualTo(MAPPER.readTree(expected.replace('\'', '"')));
  }

  private static JsonNode assertProblem(HttpResponse<String> response, int status, String detail)
      throws IOException {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    assertThat(response.headers().firstValue("Content-Type")).hasValue("application/problem+json");
    JsonNode problem = MAPPER.readTree(response.body());
    assertThat(problem.path("detail").asText()).contains(detail);
    return problem;
  }

  @Test
  void replacesUpdatesMovesAndDeletesARecord() throws Exception {
    assertThat(assertProblem(sendGet(PATH), 404, "does not exist").path("version").asLong(-1))
        .isZero();
    assertJson(
        sendRequest("PUT", PATH, "{'a':'1','b':'2'}"),
        "{'key':'k','version':1,'master_site':'eu'}");
    sendRequest("PATCH", PATH, "{'a':null,'c':'é😀'}");
    sendRequest("POST", "/v1/move/k?site=US", "");

    HttpResponse<String> read = sendGet(PATH);
    assertJson(read, "{'key':'k','version':3,'master_site':'us','fields':{'b':'2','c':'é😀'}}");
    assertThat(read.headers().firstValue("ETag")).hasValue("\"3\"");
    assertJson(
        sendGet(PATH + "?fields=b,z"),
        "{'key':'k','version':3,'master_site':'us','fields':{'b':'2'}}");

    assertJson(sendRequest("DELETE", PATH, ""), "{'key':'k','version':4,'master_site':'us'}");
    assertThat(assertProblem(sendGet(PATH), 404, "does not exist").path("version").asLong())
        .isEqualTo(4);
  }

  @Test
  void incrementsAFieldAndSetsOneIfAbsent() throws Exception {
    String increment = "/v1/increment/k";
    assertJson(
        sendRequest("POST", increment, "{'n':5}"),
        "{'key':'k','version':1,'master_site':'eu','value':5}");
    assertJson(
        sendRequest("POST", increment, "{'n':'-7'}"),
        "{'key':'k','version':2,'master_site':'eu','value':-2}");
    assertJson(
        sendRequest("POST", "/v1/set-if-absent/k", "{'a':'x'}"),
        "{'key':'k','version':3,'master_site':'eu','changed':true}");
    assertJson(
        sendRequest("POST", "/v1/set-if-absent/k", "{'a':'y'}"),
        "{'key':'k','version':3,'master_site':'eu','changed':false}");

    assertProblem(sendRequest("POST", increment, "{'a':1}"), 409, "not a 64-bit decimal integer");
    assertProblem(sendRequest("POST", increment, "{'n':-9223372036854775807}"), 409, "overflow");
    assertProblem(sendRequest("POST", increment, "{'n':1.5}"), 400, "amount of field 'n'");
    assertProblem(sendRequest("POST", increment, "{'n':{}}"), 400, "amount of field 'n'");
    assertProblem(sendRequest("POST", increment, "{'n':1,'m':1}"), 400, "2 fields; expected 1");
    assertProblem(sendRequest("POST", "/v1/set-if-absent/k", "{}"), 400, "0 fields; expected 1");
    assertProblem(sendRequest("POST", increment, "{'n':1}", "If-Match", "\"1\""), 412, "version 3");
  }

  @Test
  void enforcesConditions() throws Exception {
    assertProblem(sendRequest("PUT", PATH, "{}", "If-Match", "*"), 412, "absent");
    assertThat(sendRequest("PUT", PATH, "{}", "If-None-Match", "*").statusCode()).isEqualTo(200);
    assertProblem(sendRequest("PUT", PATH, "{}", "If-None-Match", "*"), 412, "present");
    assertThat(sendRequest("PUT", PATH, "{}", "If-Match", "\"1\"").statusCode()).isEqualTo(200);
    JsonNode problem =
        assertProblem(sendRequest("DELETE", PATH, "", "If-Match", "\"1\""), 412, "version 2");
    assertThat(problem.path("version").asLong()).isEqualTo(2);

    assertThat(sendGet(PATH, "If-None-Match", "\"2\"").statusCode()).isEqualTo(304);
    assertProblem(sendGet(PATH, "If-Match", "\"1\""), 412, "version 2");
    assertProblem(
        sendRequest("PUT", PATH, "{}", "If-Match", "\"1\", \"2\""), 400, "one quoted version");
    assertProblem(
        sendRequest("PUT", PATH, "{}", "If-None-Match", "\"1\""), 400, "If-None-Match: *");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          If-None-Match | W/"1"           | 304
          If-None-Match | "7", "1"        | 304
          If-None-Match | ,W/"a,b" ,W/"1", | 304
          If-None-Match | "7", W/"8"      | 200
          If-None-Match | "1-gzip"        | 200
          If-None-Match | "1" "2"         | 400
          If-None-Match | "1              | 400
          If-Match      | "7", "1"        | 200
          If-Match      | W/"1"           | 412
          """)
  void readTakesWeakAndListedTags(String header, String tags, int expectedStatus) throws Exception {
    sendRequest("PUT", PATH, "{}");

    assertThat(sendGet(PATH, header, tags).statusCode()).isEqualTo(expectedStatus);
  }

  @Test
  void writeWithATagThatCannotMatchIsNotUnconditional() throws Exception {
    sendRequest("PUT", PATH, "{}");

    assertProblem(sendRequest("PUT", PATH, "{}", "If-Match", "W/\"1\""), 400, "without W/");
    assertProblem(sendRequest("PUT", PATH, "{}", "If-Match", "\"x\""), 400, "one quoted version");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/?x=1", "/status.js?v=2", "/health/ready?probe", "/metrics?x=1"})
  void pathsOutsideTheApiIgnoreParameters(String target) throws Exception {
    assertThat(sendGet(target).statusCode()).isEqualTo(200);
  }

  @Test
  void returnsAndHonoursTheSessionToken() throws Exception {
    sendRequest("PUT", PATH, "{}");
    String token = sendGet(PATH).headers().firstValue("Lineal-Session").orElseThrow();
    assertThat(SessionToken.parse(token).getVersion(Key.of("k"))).isEqualTo(1);
    assertThat(sendGet("/none", "Lineal-Session", token).headers().firstValue("Lineal-Session"))
        .hasValue(token);

    String newer = SessionToken.parse(token).withVersion(Key.of("k"), 9).encode();
    assertProblem(sendGet(PATH, "Lineal-Session", newer), 409, "minimum version");
    assertProblem(
        sendGet(PATH, "Lineal-Session", token.substring(1)), 400, "invalid session token");
    assertProblem(
        sendGet(PATH, "Lineal-Session", SessionToken.createEmpty(7).encode()),
        400,
        "another cluster");
  }

  @Test
  void refusesATokenThatItCannotCheckYet() throws Exception {
    sendRequest("PUT", PATH, "{}");
    node.getSite().setClusterId(0);
    String token = SessionToken.createEmpty(7).withVersion(Key.of("k"), 1).encode();

    assertProblem(sendGet(PATH, "Lineal-Session", token), 503, "cannot be checked");
  }

  @Test
  void answersForAKeyThatAnotherNodeLeads() throws Exception {
    sendRequest("PUT", PATH, "{'a':'1'}");
    node.setLeader(0, 1);
    node.setLeader(1, 1);
    assertThat(sendGet(PATH + "?consistency=LATEST").body()).contains("\"a\":\"1\"");
    assertThat(node.getSite().getLastReadOptions().level()).isEqualTo(ReadLevel.LATEST);
    assertThat(sendGet(PATH).body()).contains("\"a\":\"1\"");
  }

  @Test
  void distinguishesARefusalFromAnUnknownOutcome() throws Exception {
    node.getSite().failNextWrite(new RefusedException(Status.UNREACHABLE));
    assertProblem(sendRequest("PUT", PATH, "{}"), 503, "unreachable");
    node.getSite().failNextWrite(new UnknownOutcomeException());
    assertProblem(sendRequest("PUT", PATH, "{}"), 504, "may have been applied");
  }

  @Test
  void neverAltersBinaryData() throws Exception {
    String path = "/v1/records/%FF%2F+";
    sendRequest("PUT", path + "?encoding=base64", "{'a':'/wA='}");
    assertProblem(sendGet(path), 406, "encoding=base64");
    assertJson(
        sendGet(path + "?encoding=base64"),
        "{'key_base64':'/y8r','version':1,'master_site':'eu','fields':{'a':'/wA='}}");

    sendRequest("PUT", PATH + "?name_encoding=base64", "{'/w==':'1'}");
    assertProblem(sendGet(PATH), 406, "name_encoding=base64");
    assertThat(sendGet(PATH + "?name_encoding=base64").body()).contains("{\"/w==\":\"1\"}");
  }

  @Test
  void acceptsAByteOrderMark() throws Exception {
    assertThat(sendRequest("PUT", PATH, "\uFEFF{'a':'1'}\r\n").statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          PUT   | k                    | ``                  | expected a JSON object
          PUT   | k                    | ['a']               | expected a JSON object
          PUT   | k                    | {'a':'1'            | malformed JSON at line 1
          PUT   | k                    | {'a':'1'} {}        | content after
          PUT   | k                    | {'a':1}             | field 'a' must be a JSON string
          PUT   | k                    | {'a':null}          | field 'a' must be a JSON string
          PATCH | k                    | {'a':{'b':'c'}}     | string or null
          PATCH | k                    | {'a':'1','a':null}  | duplicate field 'a'
          PUT   | k                    | {'a':'\\ud800'}     | unpaired surrogate
          PUT   | k?encoding=base64    | {'a':'*'}           | not valid base64
          PUT   | k?sites=3            | {}                  | from 1 to 2
          PUT   | k?timeout_ms=10001   | {}                  | from 1 to 10000
          PUT   | ``                   | {}                  | key length is 0
          GET   | k?consistancy=latest | ``                  | unknown parameter 'consistancy'
          GET   | k?consistency=strong | ``                  | [any, monotonic, latest]
          GET   | k?min_version=-1     | ``                  | min_version is '-1'
          GET   | k?encoding=utf8&encoding=base64 | ``       | repeated
          """)
  void namesTheCauseOfABadRequest(String method, String target, String body, String cause)
      throws Exception {
    assertProblem(sendRequest(method, "/v1/records/" + target, body), 400, cause);
    assertThat(node.getSite().get("k").getVersion()).isZero();
  }

  @Test
  void acceptsTheLargestRecordAndRefusesALargerOne() throws Exception {
    String escaped = "\\u0001".repeat(Limits.MAX_RECORD_BYTES - 1);
    assertThat(sendRequest("PUT", PATH, "{'a':'" + escaped + "'}").statusCode()).isEqualTo(200);
    assertProblem(sendRequest("PUT", PATH, "{'a':'x" + escaped + "'}"), 413, "1048577 bytes");
    assertProblem(
        sendRequest("PUT", PATH, " ".repeat(RequestAssembler.MAX_BODY_BYTES + 1)),
        413,
        "the body exceeds");
  }

  @Test
  void answersEachKeyOfAMultiGet() throws Exception {
    sendRequest("PUT", "/v1/records/a", "{'f':'1'}");
    sendRequest("PUT", "/v1/records/b?encoding=base64", "{'f':'/w=='}");
    JsonNode records =
        MAPPER
            .readTree(sendRequest("POST", "/v1/multi-get", "{'keys':['c','a','b']}").body())
            .path("records");
    assertThat(records.get(0).toString())
        .isEqualTo("{\"key\":\"c\",\"version\":0,\"master_site\":\"eu\"}");
    assertThat(records.at("/1/fields/f").asText()).isEqualTo("1");
    assertThat(records.at("/2/error/code").asText()).isEqualTo("not_utf8");

    String tooMany = "{'keys':[" + String.join(",", Collections.nCopies(1001, "'a'")) + "]}";
    assertProblem(sendRequest("POST", "/v1/multi-get", tooMany), 400, "limit of 1000");
    assertProblem(sendRequest("POST", "/v1/multi-get", "{'keys':[1]}"), 400, "expected a body");
  }

  @Test
  void limitsTheSizeOfAMultiGetResponse() throws Exception {
    node.getSite().update("a", Map.of("f", "x".repeat(1_000_000)));
    String keys = "{'keys':[" + String.join(",", Collections.nCopies(100, "'a'")) + "]}";
    String body = sendRequest("POST", "/v1/multi-get", keys).body();
    assertThat(body.length()).isBetween(16_000_000, 17_000_000);
    assertThat(MAPPER.readTree(body).at("/records/99/error/code").asText())
        .isEqualTo("response_too_large");
  }

  @Test
  void scansEveryRecordOnce() throws Exception {
    List<String> expected = List.of("a", "b", "c", "{t}1", "{t}2", "{t}3", "{t}4");
    expected.forEach(key -> node.getSite().update(key, Map.of("f", "1")));
    List<String> keys = new ArrayList<>();
    for (String query = ""; query != null; ) {
      JsonNode page = MAPPER.readTree(sendGet("/v1/records?limit=2" + query).body());
      keys.addAll(page.findValuesAsText("key"));
      query =
          page.hasNonNull("next_cursor") ? "&cursor=" + page.path("next_cursor").asText() : null;
    }
    assertThat(keys).containsExactlyInAnyOrderElementsOf(expected);
    assertProblem(sendGet("/v1/records?cursor=1-16384-"), 400, "cursor is invalid");
  }

  @Test
  void reportsUnknownPathsAndMethods() throws Exception {
    assertProblem(sendGet("/v2/records/k"), 404, "no endpoint");
    HttpResponse<String> response = sendRequest("POST", PATH, "{}");
    assertProblem(response, 405, "PUT");
    assertThat(response.headers().firstValue("Allow")).hasValue("DELETE, GET, HEAD, PATCH, PUT");
  }

  @Test
  void readinessProbeWaitsOutAHandoverButNotALastingLackOfALeader() throws Exception {
    node.setLeader(0, -1);
    node.failNextReadinessChecks(3);
    assertThat(sendGet("/health/ready").statusCode()).isEqualTo(200);

    node.setReady(false);
    assertProblem(sendGet("/health/ready"), 503, "not caught up");
  }

  @Test
  void servesProbesAndStaticFiles() throws Exception {
    assertThat(sendGet("/health/ready").statusCode()).isEqualTo(200);
    node.setReady(false);
    assertProblem(sendGet("/health/ready"), 503, "not caught up");
    assertThat(sendGet("/health/live").statusCode()).isEqualTo(200);
    assertThat(sendGet("/").headers().firstValue("Content-Security-Policy")).isPresent();
    assertThat(sendGet("/v1/openapi.yaml").body()).startsWith("openapi: 3");
  }

  @Test
  void exportsStoreCounters() throws Exception {
    String labels = "{node=\"eu-a\",partition=\"0\",site=\"eu\"} ";
    assertThat(sendGet("/metrics").body())
        .contains(
            "lineal_store_records" + labels + "10.0",
            "lineal_store_index_bytes" + labels + "350.0",
            "lineal_store_dirty_bytes" + labels + "64.0",
            "lineal_store_hits_total" + labels + "900.0",
            "lineal_store_misses_total" + labels + "70.0",
            "lineal_store_disk_reads_total" + labels + "80.0",
            "lineal_store_disk_bytes" + labels + "3000.0",
            "lineal_store_live_bytes" + labels + "2000.0");
  }

  @Test
  void exportsLagOnlyWhileTheReplicaLeads() throws Exception {
    sendRequest("PUT", PATH, "{}", "If-Match", "*");
    assertThat(sendGet("/metrics").body())
        .contains(
            "lineal_lag_seconds{node=\"eu-a\",origin=\"us\",partition=\"0\",site=\"eu\"} 1.5",
            "lineal_copy_progress_ratio{node=\"eu-a\",origin=\"us\",partition=\"0\",site=\"eu\"}"
                + " 0.25",
            "lineal_commits_total{node=\"eu-a\",partition=\"0\",site=\"eu\"} 11",
            "lineal_frontend_failures_total{node=\"eu-a\",operation=\"write\",outcome=\"condition_failed\",protocol=\"http\",site=\"eu\"}"
                + " 1")
        .doesNotContain("lineal_catchup_remaining_seconds");
    node.setLeader(0, 1);
    assertThat(sendGet("/metrics").body())
        .contains("lineal_leader{")
        .doesNotContain("lineal_lag_seconds");
  }
}

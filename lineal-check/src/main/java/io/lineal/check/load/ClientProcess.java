package io.lineal.check.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.check.history.Call;
import io.lineal.check.history.History;
import io.lineal.check.history.KeyClass;
import io.lineal.check.history.Request;
import io.lineal.check.history.Response;
import io.lineal.client.LinealClient;
import io.lineal.cluster.JavaCommand;
import io.lineal.cluster.fault.Concurrently;
import io.lineal.config.ClusterConfig;
import io.lineal.config.SiteConfig;
import io.lineal.queue.net.ThreadScheduling;
import io.lineal.server.process.JvmOptions;
import io.lineal.server.process.Machine;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/**
 * A Java client in a process of its own, which can be suspended. The process reads one request for
 * each line of its input, and writes one line for each response.
 */
public final class ClientProcess implements Endpoint, Closeable {
  private static final int WRITE_COUNT = 8;
  private static final int RESULT_TIMEOUT_MINUTES = 3;

  private record RequestLine(long callId, Request request) {}

  private record ResponseLine(long callId, Response response) {}

  private final int site;
  private final Process process;
  private final PrintStream requests;
  private final Map<Long, CompletableFuture<Response>> responses = new ConcurrentHashMap<>();

  public ClientProcess(List<String> commandPrefix, Path configFile, int site) throws IOException {
    this.site = site;
    process =
        JavaCommand.createBuilder(
                commandPrefix,
                ThreadScheduling.getProcessCpus(),
                JvmOptions.forTool(Machine.detect()),
                List.of(
                    ClientProcess.class.getName(), configFile.toString(), Integer.toString(site)))
            .redirectErrorStream(false)
            .redirectError(Redirect.INHERIT)
            .start();
    requests = new PrintStream(process.getOutputStream(), true, UTF_8);
    Thread.ofPlatform()
        .daemon()
        .start(() -> process.inputReader(UTF_8).lines().forEach(this::completeCall));
  }

  /** The arguments are the configuration file and the site. */
  @SuppressWarnings("SystemOut") // The parent process reads the responses from there.
  public static void main(String[] arguments) throws IOException {
    ClusterConfig config = ClusterConfig.read(Path.of(arguments[0]));
    SiteConfig site = config.getSite(Integer.parseInt(arguments[1]));
    try (LinealClient client =
        Endpoints.connectClient(Connector.forCluster(config), Endpoints.listSeeds(site))) {
      JavaEndpoint endpoint = new JavaEndpoint(client, Call.Protocol.JAVA, null);
      new BufferedReader(new InputStreamReader(System.in, UTF_8))
          .lines()
          .map(line -> History.parseLine(line, RequestLine.class))
          .forEach(
              line ->
                  Thread.startVirtualThread(
                      () -> {
                        Response response =
                            endpoint.sendRequest(line.callId(), line.request(), new Cookie(0));
                        System.out.println(
                            History.formatLine(new ResponseLine(line.callId(), response)));
                      }));
    }
  }

  public long getPid() {
    return process.pid();
  }

  /** Writes a few hot keys at once, and waits for the results. */
  public void writeHotKeys(Recorder recorder, String runId)
      throws IOException, InterruptedException {
    Concurrently.runSteps(
        IntStream.range(0, WRITE_COUNT)
            .mapToObj(index -> KeyClass.HOT.createKey(runId, index))
            .map(key -> Request.createUpdate(key, List.of("password"), List.of()))
            .<Concurrently.Step>map(write -> () -> recorder.sendRequest(this, write))
            .toList());
  }

  @Override
  public Response sendRequest(long callId, Request request, Cookie cookie)
      throws InterruptedException {
    CompletableFuture<Response> response = new CompletableFuture<>();
    responses.put(callId, response);
    requests.println(History.formatLine(new RequestLine(callId, request)));
    try {
      return response.get(RESULT_TIMEOUT_MINUTES, TimeUnit.MINUTES);
    } catch (ExecutionException | TimeoutException e) {
      throw new IllegalStateException("the client process has no result for " + request, e);
    }
  }

  @Override
  public Target getTarget() {
    return new Target(Call.Protocol.JAVA, site, "");
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private void completeCall(String text) {
    ResponseLine line = History.parseLine(text, ResponseLine.class);
    Objects.requireNonNull(responses.remove(line.callId())).complete(line.response());
  }
}

<configuration>
  <!-- Standard output is reserved for results. -->
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <charset>UTF-8</charset>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="io.lineal" level="${LINEAL_LOG_LEVEL:-${lineal.log.level:-WARN}}"/>
  <!-- ZooKeeper logs at length about a peer that is down; Lineal reports such failures itself. -->
  <logger name="org.apache.zookeeper" level="${LINEAL_LIBRARY_LOG_LEVEL:-ERROR}"/>
  <root level="${LINEAL_LIBRARY_LOG_LEVEL:-WARN}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>

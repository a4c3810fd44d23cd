package org.lattice.node.api;

import com.sun.management.ThreadMXBean;
import com.sun.tools.attach.AttachNotSupportedException;
import com.sun.tools.attach.VirtualMachine;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import javax.management.remote.JMXConnector;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;
import org.lattice.node.launch.LocalNode;

/** What a node's loop allocates. That stands for its work, whatever the machine's load. */
final class LoopWork implements AutoCloseable {
  private final JMXConnector connector;
  private final ThreadMXBean threads;
  private final long loop;
  private long before;

  @SuppressWarnings("BanJNDI") // The address is from the test's own child process.
  LoopWork(LocalNode node) throws IOException, AttachNotSupportedException {
    VirtualMachine process = VirtualMachine.attach(Long.toString(node.process().pid()));
    connector = JMXConnectorFactory.connect(new JMXServiceURL(process.startLocalManagementAgent()));
    process.detach();
    threads =
        ManagementFactory.getPlatformMXBean(
            connector.getMBeanServerConnection(), ThreadMXBean.class);
    loop =
        Arrays.stream(threads.dumpAllThreads(false, false, 0))
            .filter(thread -> thread.getThreadName().startsWith("loop"))
            .findFirst()
            .orElseThrow()
            .getThreadId();
    before = threads.getThreadAllocatedBytes(loop);
  }

  long bytesSinceLastAsked() {
    long earlier = before;
    before = threads.getThreadAllocatedBytes(loop);
    return before - earlier;
  }

  @Override
  public void close() throws IOException {
    connector.close();
  }
}

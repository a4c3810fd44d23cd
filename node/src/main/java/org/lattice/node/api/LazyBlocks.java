package org.lattice.node.api;

import java.util.Set;
import java.util.function.Consumer;
import org.commonmark.node.CustomBlock;
import org.commonmark.node.Node;
import org.commonmark.renderer.NodeRenderer;
import org.commonmark.renderer.html.HtmlRenderer;
import org.commonmark.renderer.markdown.MarkdownNodeRendererContext;
import org.commonmark.renderer.markdown.MarkdownNodeRendererFactory;
import org.commonmark.renderer.markdown.MarkdownRenderer;

/** CommonMark blocks that are made only as they are written, so that the tree is never whole. */
final class LazyBlocks extends CustomBlock {
  /** Teaches both renderers to write them. */
  static final class Extension
      implements HtmlRenderer.HtmlRendererExtension, MarkdownRenderer.MarkdownRendererExtension {
    @Override
    public void extend(HtmlRenderer.Builder builder) {
      builder.nodeRendererFactory(context -> new Unfolding(context::render));
    }

    @Override
    public void extend(MarkdownRenderer.Builder builder) {
      builder.nodeRendererFactory(new ForMarkdown());
    }
  }

  interface Source {
    void writeTo(Consumer<Node> out);
  }

  private record Unfolding(Consumer<Node> out) implements NodeRenderer {
    @Override
    public Set<Class<? extends Node>> getNodeTypes() {
      return Set.of(LazyBlocks.class);
    }

    @Override
    public void render(Node node) {
      ((LazyBlocks) node).source.writeTo(out);
    }
  }

  private static final class ForMarkdown implements MarkdownNodeRendererFactory {
    @Override
    public NodeRenderer create(MarkdownNodeRendererContext context) {
      return new Unfolding(context::render);
    }

    @Override
    public Set<Character> getSpecialCharacters() {
      return Set.of();
    }
  }

  private final Source source;

  private LazyBlocks(Source source) {
    this.source = source;
  }

  static Node in(Node parent, Source source) {
    parent.appendChild(new LazyBlocks(source));
    return parent;
  }
}
